# Puts were `Full` at 85% of `--max-objects`

**Found by** a model tester, once, after a repair. It also saw five partitions with no room after a restart.

**How it showed.** It needs no fault. Four nodes with `--max-objects 65536` refused 27% of new kept keys at 83% of their slots, and as many after a kill and a restart.

**Cause.** Each shard has a fixed 1/32 of the table. Placement balances a node's partitions, and not each shard's: those nodes had from 53 to 75 in a shard.
Small tables also keep 6% for overwrites and checkpoints. The partitions with no room were not seen again; a shard that is past repair's 90% would explain them.

**In a large cluster** it was worse. With 48 nodes, a shard had over twice its part, and the first refusal came with no node at half of its table.

**Fix.** The first map is dealt one shard after another, so each node has as many partitions in each, to within one. The first refusal of 48 nodes now comes at 79%.

**Nodes that joined later** still got their partitions by lot, and in a cluster that grew to 60 were full at 36% to 61%. The planner now counts what each member has in each shard.
That decides among the partitions that a move could take. Those clusters now reach 61% to 85%, where a new one of 60 reaches 71%.

**Not kept.** The same count could decide among receivers that are equally empty, in repairs, drains and the first map, which then reached 85%. But the drain in `ADrainedNodeStaysEmptyThroughARestartUntilUndrained` then made one move too many. That is chance: 2 of 20 seeds did so with it, and 1 without.

**Left.** Nothing moves only to even the shards out, and repairs go by lot. So a node of 60 can be full at about 60%. The put is refused with its true cause, and nothing is lost. The default table has a slot for each 64 B, up to 2^28, which is 17 times what a node of
15 million objects needs. The manual says to leave room.

**Tests.** `load/large_cluster_is_full_at_half_of_max_objects` and `Planner.MembersThatJoinLaterHoldAboutAsMuchInEachShard`.
What is left shows in `load/repaired_cluster_is_full_at_60_percent_of_max_objects`: after four losses, 44 nodes were full at 60% and 61%, where the 48 reach 79%.
