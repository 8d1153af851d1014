# An acknowledged put landed again after its queue was removed

**Found by** a model tester of the work queues.

**How it showed.** One put gave two successful `done` calls, when its first attempt was held up until after a `clear()` or a `remove_prefix`.

**Cause.** Only the receipt stopped a late attempt, and there is none if the standby is removed before it has asked.

**Fix.** A node that is asked for a prefix's keys in order to remove them first shuts out the puts of items under it that have been sent so far.

**Test.** `LateWrites.AnAttempt*`, `PrefixFence.*`, and the case `queue/acknowledged_put_lands_again_after_clear`.

**Cost.** A put to such a queue that is in flight is sent again. The fence takes about 1 MB at most.

The first fix raised a fence in each partition, from `clear()` alone. `remove_prefix` had none, and 1,300 calls took a node's heap from 10 to 60 MB.
