# Failed writes took a segment on a disk back in time

**Found by** a model tester, on real processes.

**How it showed.** After a restart, 349 of 1,000 removed keys were back and 97 of 300 new ones missed, on both copies. On a lone node all did.

**Cause.** Only a reboot made such a segment suspect. An old slot matches the old copy of its seal.

**Fix.** A node syncs such a segment when it stops, and exits if a write-back fails. A start marks every shard as damaged if the file reports a failure. The first caller takes that report. So if the segment was not synced, and its tables have left the kernel's cache, the start asks the whole file system too.

A first version doubted every such segment without asking. A model tester showed that an upgrade, or a kill of all nodes, then closed every key on a sound disk.

**Tests.** `failed_writes_take_a_segment_back_in_time` and `sound_segment_on_a_disk_is_taken_for_damaged`.

**Cost.** A stop waits for the disk. A killed node still misses a failure if other programs took both reports, or the file system was mounted anew. The second report needs Linux 5.8.

## Both reports are taken

No check of the file can tell. If every write since some moment has failed, the file is byte for byte that of a node which was killed at that moment, and the kernel has nothing more to say.

**Fix.** Such a segment has a witness in `/dev/shm`: a sum of each shard's seals, kept up as they change (`segment/witness.h`). A start adds the seals up again, and a shard that differs counts as damaged.
The header's count of starts shows if some process has run without that witness, which is then forgotten.

A model tester then copied a segment to a second new disk, where it had the same inode number. A node that was started on the copy rewrote the witness of the original, which looked damaged after its next kill. The name now has the device too (`operator/copy_on_a_second_disk_makes_the_original_look_damaged`).

**Tests.** `operator/failed_writes_pass_if_another_program_took_the_error`, and `operator/kills_under_load_make_a_sound_disk_look_damaged` against false alarms.

**Cost.** On a disk, a few multiplications for each change of a seal, and a second pass over the slots at a start. A killed node leaves 4 KiB in `/dev/shm` until its next stop or `wipe`. Each `Object` has one more pointer.

**Still open.** A new container has a new `/dev/shm`: `operator/failed_writes_pass_in_a_new_container`. It has only the file to go by, and so must doubt a sound one too, as the first version did, or every answer must wait for a sync.

**Tried, and undone.** A start doubted the segment if it was not synced, had left the cache, and had no witness. The case then passed. But the same steps on a sound disk closed 2,000 of 2,000 keys, which breaks P7 with no fault but a kill.
The two files are the same byte for byte, so no start can tell them apart. A witness on that disk would fail with it.

## The trial is restored

A model that reread the known issues judged the other way. Keys that wait for `recover` cost time, and removed keys that return are a wrong answer. So a start now doubts a segment that was not synced, has left the cache, and has no whole witness.
In a cluster, the other copies refill it. A lone node, or a cluster whose nodes all meet this at once, needs `leasehold recover`.

**Rejected.** Doubting it though it is still in the cache. That would end the case below, but break P7 for a plain kill and restart of all containers, or of a lone node's, on sound disks: every key would wait for `recover`, and a loss would be counted.
The file's access time could show that another program has read it, but not on a mount with `noatime`.

**Still open.** If both reports are lost, the pages leave the cache, another program reads all the tables back in, and the witness is gone too, the old bytes pass: `operator/failed_writes_pass_if_another_program_has_read_the_segment`.

## On overlayfs no failure was ever reported

A model found this in Linux's source, and showed it: 1,000 of 1,000 removed keys came back, and a running node never exited.
`sync_file_range` and `syncfs` look at the overlay's own mapping and superblock, which have no pages. For the same reason, the mark that a segment is in use was never forced to the disk.

**Fix.** A mapping belongs to the file beneath, so `msync` of the header reaches it, and reports a failure anywhere in that file. `fdatasync` would too, but writes the whole segment.
That call can wait for the disk, so a thread of its own makes it, twice a second. Other file systems keep the cheaper call.
By reading, the old check had one more fault: a request for `/healthz` could take the one report, and the node then ran on. The failure is now remembered.

**Tests.** `operator/failed_writes_on_overlayfs_bring_removed_keys_back` and `operator/node_on_overlayfs_runs_on_after_a_failed_write`.
