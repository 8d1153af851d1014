# A failover ended every node whose /dev/shm was full

**Found by** a model tester, on real processes.

**How it showed.** A rack's reboot made all four sound nodes exit with "no room for the cluster's map".

**Cause.** The saved map and its changes grew from 297 KiB to 1,150 KiB in one edit, past the 1 MiB that is reserved.

**Fix.** Each entry is compressed, as it is in etcd. The reader took both forms already.

**Tests.** `full_shm_ends_every_node_at_a_failover`.

**Cost.** One compression for each map that a node adopts.
