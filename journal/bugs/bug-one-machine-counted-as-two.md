# One lost machine counted as two losses

**Found by** a model tester of the cluster's core. With two nodes on a machine and one node down elsewhere, the loss of that
machine lost half of the kept keys, and the node that was down erased its intact copy when it returned.

**Cause.** A partition's margin was spent for each member that was written off, and the promise is in machines. Four other places
judged safety by counting members too.

**Fix.** `count_apart` in `src/wire/partition_map.cc` is now the one count: no more than `per_machine` copies on a machine. Heads use it to
acknowledge writes, and the planner to recruit, retire and release copies. Status, readiness and `drain` use it or `Machines`. Each partition
records its `per_machine`, and the machines that its margin has paid for. A machine costs at most `per_machine`.

Charging by machine is sound only if no write was acknowledged on one machine alone. So `per_machine` falls only while the partition is whole,
and rises only when the cluster's members, up or down, are on too few machines.

**Tests.** `Safety.AMachineWithTwoHoldersIsOneLoss`, `Safety.NoWriteIsTakenOnOneMachineWhileTheOtherIsDown`, and `simulate --hosts`.
The chaos test has `--nodes-per-machine`.

**Cost.** With as many machines as copies and one of them down, puts and misses are `Unavailable` until it returns or is forgotten.
Before, the other machine's nodes took them. While another member of a lost machine is listed, a repair goes on keeping tombstones.
The records in etcd have new fields.

**Not built.** One holder for each machine needs no record, but a restart on two machines would then stop puts, and no copy could
move within a machine. Spending the margin at a machine's last write-off overstates it when only one of its nodes has lost its segment.
