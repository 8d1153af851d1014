# Open: etcd is lost in the middle of an edit, and puts stall

**Found by** an earlier model, as what [its fix](../replication/late-and-lost.md#losing-etcd-during-an-edit) left. All of etcd has to go within the few milliseconds of one of three kinds of edit.

**Cause.** No node knows whether the edit was stored. If it ends a handover, the heads of up to 256 partitions take no puts. If it marks the editor down, leaves most holders down, or is a new editor's admission of a node,
a node that would not be asked for its word may edit next, and so nobody serves.

**Tried:** letting the heads go on, on one scripted node. A head that has a put in flight and then adopts the reversed chain becomes its end, and serves a value that the new head never had.
So the quiet before a handover cannot be given up while the edit may be stored. Nothing was tried for the other kinds.

**Not built.**

| Design | What it needs |
|---|---|
| The head goes on, and is quiet again before any node adopts a newer map | A promise of every member that outlasts restarts, and a way round a head that dies |
| The head leaves its chain, and rejoins at the end as an old copy | No quiet, so no stall. But each handover then compares both copies, and has one in sync meanwhile |

**Test,** expected to fail: `etcd/etcd_lost_in_a_handover_stalls_puts`.
