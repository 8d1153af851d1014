# A cluster that was started one node at a time evicted

**Found by** a model tester of the operator's tools. Nodes that were 85% full of plain objects were stopped together, and each was started once the last was ready.
With no fault and no put, 13% of the objects were evicted on 60 nodes, and up to 30% on six with a short `--rejoin-wait`.

**Cause.** Every absent member's wait ran from the first node's start. When it ended, the copies of the nodes that were yet to start were made on the full ones.

**Fix.** A member's return starts the wait again for each member that has been down no more than twice as long (`await_companions` in `src/control/members.cc`).

**Not chosen.** Starting it again at every return: a node that keeps restarting would put off a dead node's repair for ever.

**Cost.** Where several nodes go down together and one never returns, its repair starts one wait after the last return. A gap of more than `--rejoin-wait` between two starts still begins a repair.

**Tests.** `Planner.AClusterThatStartsOneNodeAtATimeIsAwaitedFromEachReturn` and `Planner.ANodeThatKeepsRestartingDoesNotKeepADeadOneAwaited`.

## A node that was not ready until the next had started

**Found by** the same tester. Eight nodes, 85% full of kept objects, were stopped in turn beside a job that overwrote some. In 8 starts of 10, a node was not ready for 30 s or more.

**Cause.** Writes for the nodes that were down filled their stand-ins. A node waited for a partition with no room unless one of that partition's own holders was down.

**Fix.** It does not wait for such a partition while any member is awaited. **Test.** `Safety.ANodeDoesNotWaitForRoomWhileAMemberIsAwaited`.

## With a rebooted machine

**Found by** a model tester of these fixes. A node that returned empty did not start the wait again, and 9 to 19% of the objects were evicted. It now does (`Planner.ANodeThatReturnsEmptyStartsTheWaitAgainForTheRest`).

**Open.** If the empty node is among the first to start, it stands in for nearly every partition. It then looks fullest, and has old copies with no claim, which rule it out for its predecessor's partitions.
Those go to full nodes, which evict up to 12%. No fix has been tried. `cluster/start_in_turn_with_an_early_reboot_evicts` shows it.

**Seen once.** Nothing bounds a partition's holders until it is whole. After four stops in turn of 60 nodes with three copies, and only 20 started between them, the map outgrew etcd's
request limit of 1.5 MiB, and every key stayed `Unavailable`. Two repeats reached 1.4 MB before their time ran out. No fix has been tried, and it has no case.
