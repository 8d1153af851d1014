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
