# A second crash left partitions with no chain

**Found by** a model tester.

**How it showed.** On four nodes, A and B were killed, and B was started and killed again. A sixth of new puts were `Unavailable` until one returned.

**Cause.** The stand-ins had become old copies, and a fresh chain needs a member with no part in the partition. Only a small cluster has none.

**Fix.** The former stand-ins become layers of a merge, and one of them heads it (`restart_on_old_copies`). A merge hides all that they had, and takes new writes. It leaves out the old copies that are down, if the margin
would cover their loss, so the older keys wait for no more nodes than before.

**A bug of the fix.** At first it took any old copy. Beside a repair with no room, those held parts of fills, and their merge had no room either: `cluster/restart_beside_a_stuck_repair_takes_the_headroom` failed.
It now takes only former fresh copies, on members that have refused no copy. Otherwise the puts wait for a holder, as they did.

**Test.** `cluster/second_crash_leaves_partitions_with_no_chain`.
