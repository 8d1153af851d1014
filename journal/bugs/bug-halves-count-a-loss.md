# Halves that ran alone counted a loss, with no key lost

**Found by** a model that read the change which lets [half of a stopped cluster serve](bug-half-of-a-stopped-cluster-serves-nothing.md).

**How it showed.** Each half ran alone, around a restore of etcd. With all nodes back, 320 of 320 keys were right and `lost_partitions` was 1.

**Cause.** Any change to a copy under an overruled map counted as undone. But the winning map had those very copies at rest, and took them up with their writes.

**Fix.** A vote has a digest of the partitions that its node holds, if it has all of each. Its changes are not undone if the winning map has just those at rest on it.

**Test.** `etcd/halves_that_ran_alone_count_a_loss`.

**Open.** The loss is still counted if the overruled half stopped while a copy was rejoining. Such a copy can have the last version and lack older writes, and the winning map takes it for complete.
The case's first form stopped at that moment, and is `etcd/half_that_stopped_in_a_repair_counts_a_loss`, expected to fail. Setting that copy aside in the map that is put back was not tried.
