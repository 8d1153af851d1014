# An upgrade of near-full nodes evicted objects, or left kept keys unavailable

**Found by** a model tester.

**How it showed.** Six nodes of 0.2.0, 85% full, were stopped 0.3 s apart and started as 0.3.0. Up to 40% of kept keys were
`Unavailable` for minutes. With plain objects, 11 to 23% were evicted.

**Cause.** As the nodes went, the old editor started empty chains above their partitions. Its records do not say when a
layer was made, so the new editor would not merge those chains into the layers, and copied all the data the other way.

**Fix.** For a record of an earlier release, the partition's term stands for that time. Every release began a new term when
it made a layer, so the bound is true, though it may be late.

**Cost.** None. Where the bound is late, keys that the chain took in an earlier term are served only once the merge has ended.

**Test.** `Records.AStandInChainOfAnEarlierReleaseIsMergedIntoTheLayerBelowIt`. The tester's script, which needs a build of
0.2.0, showed the bug in 10 runs of 10 before the fix and in none of 4 after it.
