# An upgrade lost every key if the last machine to stop was rebooted

**Found by** a model tester.

**How it showed.** Three machines with two nodes of 0.2.0 each were stopped 0.3 s apart. The last one rebooted, and all
started as 0.3.0. All 1,000 kept keys were lost, and the loss was counted, though two machines' segments were intact.

**Cause.** As its nodes go, 0.2.0 starts chains for new writes on those that are left, in the end on one machine. Once
such a chain is lost, the older layers are given up, since it may have replaced or removed their values.

**Fix.** It is in the upgrade's steps, which now stop etcd before the nodes. The old release then changes nothing.

**Why not in the code.** The damage is done by the released program. Its record is the same whether that chain took
writes or not, and the only segments that knew are gone. To keep the older layers would bring back removed and
overwritten values wherever a job had still been running. That was weighed, and not built.

**Cost.** One more step. An operator who skips it is as exposed as under 0.2.0.

**Test.** None in the suite, since it needs a build of 0.2.0. The tester's script lost every key in 3 runs of 3, and none
in 6 runs with etcd stopped first.
