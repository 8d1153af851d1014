# Failed writes took a segment on a disk back in time

**Found by** a model tester, on real processes.

**How it showed.** After a restart, 349 of 1,000 removed keys were back and 97 of 300 new ones missed, on both copies. On a lone node all did.

**Cause.** Only a reboot made such a segment suspect. An old slot matches the old copy of its seal.

**Fix.** A node syncs such a segment when it stops, and exits if a write-back fails. A start marks every shard as damaged unless the segment was synced, or its state and tables are still in the kernel's cache.

**Tests.** `failed_writes_take_a_segment_back_in_time`.

**Cost.** A stop waits for the disk. A killed node whose pages were evicted is refilled, or needs `recover`, though its disk may be sound. It is still fooled if, while it is dead, one program takes the error and another reads the dropped pages back. Asking only for the error was not enough, since the first caller takes it. A digest of all seals would close the gap for mixed pages, at a cost to every write.
