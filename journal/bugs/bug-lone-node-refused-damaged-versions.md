# A lone node did not start if a partition's versions were damaged

**Found by** a model that read the code.

**How it showed.** One damaged page of the node state cost all of the segment, since `recover` needs a running node.

**Cause.** A member makes up for those numbers with a new term, and a lone node has none.

**Fix.** It needs none. All its versions come from one clock, so the partition takes the highest of that clock, the other partitions' versions and its own entries'.
Retries of earlier writes count as too old. The shard is closed until `leasehold recover`, and keeps its keys.

**Tests.** `field/lone_node_with_damaged_versions_does_not_start`, and `DamagedState.AFlippedBitInALoneNodesPartitionClosesItsShard`, which replaces the test of the refusal.

**Cost.** None on a sound segment.
