# A node that failed in a rollback left the job partly loaded

**Found by** a model tester.

**How it showed.** A job kept 75% of three nodes, and one was killed after the removal. The load was `Full` 20 s later, with 256 of 2,304 keys missing. The save was intact.

**Cause.** Two nodes have no room for two copies of it. The load waited 90 s for a node that does not answer, but only 10 s for room.

**Fix.** It waits as long for room, so it ends whole if the node or a replacement comes in that time.

**Test.** `save/rollback_is_full_while_a_node_reboots`.

**Cost.** A load whose room has gone for good fails 80 s later.

## Not fixed: a node that stays away

The case is `save/node_that_fails_in_a_rollback_erases_the_job`.
The old contents and the save do not fit together, so most of the old must go before the save is whole. If the node fails then, the old cannot come back, and two copies of the save cannot fit. No order of steps avoids that.

| Way out | Why not |
|---|---|
| Refuse a rollback that would not fit with a node less | No job on nearly full nodes could be rolled back |
| Overwrite keys in place | It leaves a mixture, which is of no more use than a fragment |
| Store one copy of what is left | See below. It was not built |
| Wait for ever | The keys are missing all the same, and the caller is not told |

The case's save is 36 MiB, and the two nodes that are left have 64. So any load that ends there confirms keys that only one machine has.
That breaks P7 with no further loss allowed for: the absent node may be only down, so the loss of the one holder is the first. The merge that follows counts on every write since the failover being on two machines. It would open the partition from the old copy, without the loaded keys, and count no loss.
To be right, the load would have to forget the absent node for those partitions, and erase an intact copy of other jobs' keys, which only an operator may choose.
The save is unharmed, and no later save replaces it by the fragment.
