# A stuck put, or a cancelled take, had healthy nodes blamed

**Found by** a model tester's recorded histories.

**How it showed.** With one node silent, batches failed keys that had no copy on it. With no fault at all, a queue reached 2.86 times its limit beside cancelled takes.

**Cause.** Once a batch had timed out, it sent nothing more to a node that any call had just found silent. But a head is silent while it waits for its next copy.
A take avoided each node that had not answered it, even if it had only been cancelled, and puts then passed over the node that held the limit.

**Fix.** A call remembers the nodes that each of its own unanswered requests needed: one for a lookup, and the chain for a write. It skips only a request that needs all of
one such set. A queue avoids a node only for `Unavailable`, in takes and in a put's pings.

**Tests.** `clients/batch_fails_healthy_keys_beside_stuck_ones` and `queue/cancelled_take_breaks_limit`.

**Cost.** A later window of a batch waits a sixteenth of the timeout if it meets a chain of the silent node that no earlier one met.

**Ruled out.** Blaming the node that the stuck chains share. With two silent nodes, that can be a healthy head.
