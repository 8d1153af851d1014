# One member of etcd that was restored from a snapshot made a second editor

**Found by** a model tester of the operator's tools. A node that turned to that URL served stale values for good.

**Cause.** An idle cluster writes nothing, so the snapshot had the present map, and looked like the real etcd.

**Fix.** The map's head names the id of the etcd that it was written for, and one with another id is a copy.

**Tests.** `etcd/etcd_member_restored_from_snapshot_splits_cluster` and `ControllerTest.AnEtcdThatHoldsAnothersHeadIsNotBelieved`.

## With the same cluster id

`--force-new-cluster` keeps the id. A node that reached only such a member, and no peer, served 89 of 300 overwritten keys as they had been.
The head now also has the number of etcd's members, and a head that was written for several is a copy on an etcd of one. Each node asks for that number in each Raft term, and every 5 s.

**Test.** `etcd/etcd_member_forced_to_stand_alone_splits_cluster`. **Cost.** If etcd is shrunk to one member on purpose, the nodes put their map back once.

**Wrong guess:** that turning to that URL is enough. A node that reaches any peer hears of the newer map, and leaves.

**What remains.** A copy that is given more members before any node reads it, or one behind a proxy that hides its members, looks just like the original.

A model tester of the fix found that nodes erased a sound map when etcd grew from one member: the editor wrote the new size while others still had the old one.
A node now says nothing of such a growth for twice the time that a size is kept (`nodes_erase_their_map_when_etcd_gains_a_member`). An editor that starts within those seconds can still cause it.
