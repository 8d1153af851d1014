# An old map was put back over acknowledged writes

**Found by** a model tester of the operator's tools, in two ways. After etcd was emptied, three of five nodes started first and overruled the two that had taken the last writes:
90% to 100% of keys read old values. Forgotten nodes that started again did the same.

**Cause.** A majority of votes decided. But the last writes need only `copies` nodes, and those can be a minority that the old map has as down.

**Fix.** A member that may still have its map is waited for, unless some voter has run all along and such members are too few to take writes. Where nodes have gone separate ways, a map
under which copies changed outweighs more votes. Forgetting is final.

**Tests.** `etcd/majority_puts_an_old_map_back_over_acknowledged_writes`, `etcd/forgotten_nodes_overrule_the_cluster`, and the tests of `Votes`.

**Cost.** If every node has restarted and a member stays away, an empty etcd is refilled only after `forget`. That is [open](bug-etcd-stays-unfilled.md).
