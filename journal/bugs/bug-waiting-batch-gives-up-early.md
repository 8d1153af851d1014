# A waiting batch gave misses long before its `wait` was over

**Found by** a model tester of the clients. It came with [the watches that outlast a read](bug-waiting-batch-misses-a-key.md).

**How it showed.** With no fault, 4,000 coroutines each waited 60 s for 10 keys. Some 9 to 23 calls of 12,000 gave `None` within a second.

**Cause.** A node answers `Busy` past its limit of watches, and the call then pauses. A second `Busy` during that pause left the mark of a failure for the
next wait, which then watched nothing and came back with no key to look up. Its caller took that to mean that no key was left.

**Fix.** `KeyWait::wait` goes on until a key is due, or none is left.

**Test.** `clients/waiting_batch_gives_up_early`.
