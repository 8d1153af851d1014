# A lease kept a dead node's memory, and a read under it could end in SIGBUS

**Found by** a model tester.

**How it showed.** A released lease that was still in a variable kept a killed node from starting again. A read under a lease from before a `wipe` killed the reader.

**Cause.** The lease owned the mapping. And a read copied first, and only then asked whether the node lived, so it allocated the pages that the wipe had freed.

**Fix.** The endpoint owns the mapping for as long as that process lives, and a lease only refers to it. A view still owns it. A read asks whether the node lives before it begins, and after each chunk.

**Test.** `store/released_lease_keeps_a_killed_node_from_starting` and `store/read_after_a_wipe_kills_the_reader`.

**Cost.** Two more atomic operations for each read by shared memory. It was not measured.
