# A merge waited behind the repair of other partitions

**Found by** the test `Restart.OfAnOldCopyDoesNotUndoAMissOfAKeyThatOnlyTheLostMachineHadEvicted`, which failed in 11 of 12 runs after [merges began on the older holder](bug-stop-in-turn-and-a-reboot-evicts.md).

**How it showed.** At a `--repair-rate` of 16 KiB, a partition's keys were `Unavailable` for over 30 s, though its merge had a few bytes to send.

**Cause.** The node that must now send them had just sent a value of 1 MiB to fill another partition. All repair shared one allowance, so the merge waited for that debt.

**Fix.** A merge waits only for what merges have sent. Fills pay for both, so the rate holds in the long run. The test is unchanged, and passed 12 of 12.

**Cost.** A node can run ahead of its rate by one more value, and its fills wait while merges use all of it.
