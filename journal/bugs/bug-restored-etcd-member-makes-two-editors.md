# One member of etcd that was restored from a snapshot made a second editor

**Found by** a model tester of the operator's tools. A node that turned to that URL served stale values for good.

**Cause.** An idle cluster writes nothing, so the snapshot had the present map, and looked like the real etcd.

**Fix.** The map's head names the id of the etcd that it was written for, and one with another id is a copy.

**Tests.** `etcd/etcd_member_restored_from_snapshot_splits_cluster` and `ControllerTest.AnEtcdThatHoldsAnothersHeadIsNotBelieved`.

**What remains.** A restore that comes out with the same cluster id is not told apart by this.
