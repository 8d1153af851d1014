# `stat` said safe with no evidence

**Found by** a model tester, on real processes.

**How it showed.** It said that any rack may be lost beside a dead node with no segment, and `Copies missing: 0` with a lost machine and no etcd. With no member up, it failed instead of naming those that were awaited.

**Cause.** It went by the map, which counts a down node's old copies and cannot change without etcd. It asked only members that were up.

**Fix.** Only holders that answer count towards the safety of racks. A node counts the copies of a peer that has ignored its pings for 2 s as missing, and the command those of every member that does not answer it. After 2 s with no member up, a client asks the addresses that it was given.

**Tests.** `stat_says_that_a_rack_with_only_copies_may_be_lost`, `stat_says_whole_with_a_dead_node_and_no_etcd` and `stat_fails_while_stopped_nodes_await_a_member`.

**Cost.** `partitions_in_one_rack` is above 0 while a node restarts.
