# The simulator took an earlier call's request for a miss

**Found by** CI: seed 397 of `simulate --hosts` reported a miss of a key that was read before and after.

**Cause.** The checker, not the cache. No call had returned that miss. `tests/sim/clearing.cc` infers from a client's replies when a `remove_prefix` that failed had
cleared a partition. A removal of `k42` was interrupted while a request to the last copy waited for its connection. That request left once a removal of `k` had begun,
and its answer, that nothing begins with `k42`, was taken to say that nothing begins with `k`. A print of both prefixes, at the commit that failed, showed this.

**Fix.** A reply counts only if its request has the call's prefix, and each copy before it has answered in this call, in order.

**Test.** That seed fails without the change, and passes with it. **Cost.** None.
