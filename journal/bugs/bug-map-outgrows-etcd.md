# The map outgrew etcd's limit after stops in turn

**Found by** a model's run of a large cluster that was stopped in turn four times, and only partly started between.

**Cause.** Each such stop adds old copies and layers to most partitions.

**Fix.** Entries have since been [compressed](../cluster/restart-behind-a-short-link-to-etcd.md). On the planner with 60 members, six such stops left maps of 55, 85, 100, 104, 115 and 113 KB, from up to 818 KB.
etcd takes 1,536 KiB. The run was not repeated on real nodes.

**Test.** `Planner.RandomStopsInTurnAndPartialStartsLeaveAMapThatEtcdTakes` allows a quarter of that.
