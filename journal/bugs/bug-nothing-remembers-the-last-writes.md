# Old values are served when nothing that is running remembers the newer ones (open)

**Found by** a model's list of the limits that the documents admitted. Where some running node knows better, [a snapshot](bug-segment-snapshot-is-believed.md) or [a backup](bug-etcd-backup-is-believed.md) is now overruled. Three ways are left, and none has a fix.

In each, the nodes that run, their segments and etcd are byte for byte as in a harmless history, in which the promises require an answer. No rule can answer in one and not in the other. Wall clocks do not help, since the harmless outage may be as long.

| Case, expected to fail | What happened | The harmless twin |
|---|---|---|
| `cluster/segment_snapshot_is_believed_with_no_other_holder` | A node starts on a snapshot, the map has not changed since, and no other holder is back | All crashed at the instant of the snapshot, and the other holder's machine is lost. P7 requires the keys |
| `etcd/node_alone_on_a_backup_gives_old_answers` | etcd is restored, and only nodes that have been down since the backup start | etcd and all nodes crashed at the instant of the backup |
| `etcd/writes_of_a_machine_lost_with_etcd_are_not_counted` | While the rest were down, one machine took writes with a node that they never knew. Both are lost with etcd | All crashed together, and that one machine was lost with etcd. The cluster must heal, and count no loss |

## Options that were weighed, and not built

| Option | Why not |
|---|---|
| Note each node's last versions in etcd every few seconds | It only shortens the window, and an idle etcd would take writes from every node |
| Have each write wait for such a note | It puts etcd on the path of a put |
| Know a restored etcd by its Raft term or index | The term of a restored etcd is often that of the original. A copied data folder, or a snapshot of its VM, keeps both |
| Serve nothing until every holder is back | One lost machine would then keep its keys `Unavailable` after any restart of all |
