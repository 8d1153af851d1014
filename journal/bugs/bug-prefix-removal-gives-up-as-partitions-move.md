# A prefix's removal gave up as partitions moved

**Found by** a model, which ran `tests/cli/test_replacement.py` again and again on overloaded cores.

**How it showed.** Two of five nodes were lost, and new ones were taking their share. In 2 runs of 12, `remove_prefix` raised `Unavailable`
at once: "the node cannot tell what the write did". A prefix with no keys failed in the same way, in 1% to 3% of calls.

**Cause.** The call writes a range tombstone in each partition that has an old copy, so thousands of them. One that is in flight when its
partition changes head is retried, and the new head's log does not reach back to it. The second copy cannot settle the doubt while
the partition has old copies. The call passed that error on, though it does not need to know what the first attempt did.

**Fix.** A tombstone that is in doubt is treated as one that found no room: the partition is surveyed again, and it is written again,
until the call's `timeout`.

**Test.** `clients/remove_prefix_fails_as_partitions_move` failed in 6 runs of 6 before.

**Cost.** None.

**What stays.** A put, or the removal of a key, can still end in doubt in such a move, as the guarantees allow while nodes are down.
So `test_replacement.py` now waits for the moves to end.
