# Timers and addresses erased intact values with one copy

**Found by** four testers, which were models, and by a model's review of the design.

**How it showed.** A node came back with all its values, and erased them. That followed an outage of etcd, a join while it was down, a start one node at a time, a long cut of its rack, or a new node at its address.

**Cause.** The end of `--rejoin-wait` wrote off the node's single partitions. That timer ran while nobody could register, and a join replaced it with the other nodes' setting. The test of a reused address looked only at ordinary partitions.

**Fix.** The wait's end [destroys nothing](../cluster/absent-copies.md), which also lists the costs. Each member has its own wait for these partitions, which does not end within a second of a gap in the editor's readings. A new node at its address waits for it.

**Tests.** `Singles.*`, `RemovalRecord.*`, the simulator's rule for maps, and in `one_copy/` the two `return_after_the_wait_*` cases, `cut_rack_*`, `etcd_outage_*`, `outage_of_etcd_*`, `join_cuts_short_*`, `join_in_a_start_*`, `start_after_a_stop_*` and `new_node_at_a_reused_address_*`.
