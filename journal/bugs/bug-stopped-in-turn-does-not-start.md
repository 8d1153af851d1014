# A cluster that was stopped node by node took 5.5 minutes to start

**Found by** model testers of the operator's tools and of the cluster's core.

**Cause.** Nobody is left to mark the last node down, and its farewell ended with its lease. So any other node had to assume that it
was still serving without etcd, and wait that out.

**Fix.** A member's farewell has no lease, and the editor erases it once that member is down and in no chain. A node need not wait for members that
have said farewell, and logs that it may wait for others. The farewell has a key of its own, which also bars a registration that arrives after it.
That race had made one clean stop in the controller's tests as slow as a crash.

**Test.** `ControllerTest.AClusterThatWasStoppedInTurnStartsInTheSameOrder`.

**Cost.** One key in etcd for each stopped member, until the next edits. [A last node that was killed](bug-last-node-was-killed.md) was a bug of its own.
