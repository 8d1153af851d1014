# Failed writes took a segment on a disk back in time

**Found by** a model tester, on real processes.

**How it showed.** After a restart, 349 of 1,000 removed keys were back and 97 of 300 new ones missed, on both copies. On a lone node all did.

**Cause.** Only a reboot made such a segment suspect. An old slot matches the old copy of its seal.

**Fix.** A node syncs such a segment when it stops, and exits if a write-back fails. A start marks every shard as damaged if the file reports a failure. The first caller takes that report. So if the segment was not synced, and its tables have left the kernel's cache, the start asks the whole file system too.

A first version doubted every such segment without asking. A model tester showed that an upgrade, or a kill of all nodes, then closed every key on a sound disk.

**Tests.** `failed_writes_take_a_segment_back_in_time` and `sound_segment_on_a_disk_is_taken_for_damaged`.

**Cost.** A stop waits for the disk. A killed node still misses a failure if other programs took both reports, or the file system was mounted anew. The second report needs Linux 5.8.

## Open: both reports are taken

`operator/failed_writes_pass_if_another_program_took_the_error` shows it. No check of the file can tell. If every write since some moment has failed, the file is byte for byte that of a node which was killed at that moment,
and the kernel has nothing more to say. A node must then doubt both, as the first version did, or believe both.
What is left is to sync before each answer, or to keep a witness in `/dev/shm`, which a new container lacks. Neither was built.
