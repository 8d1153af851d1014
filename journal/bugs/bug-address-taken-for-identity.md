# A node erased its intact segment, since another had had its address

**Found by** a model tester, on real processes.

**How it showed.** After a reboot, an empty node was handed its partner's address. The partner started elsewhere, and erased the last copies of a third of the keys. Likewise, one start on a wrong `--segment` made the next start erase the right ones.

**Cause.** Any new node at a member's address wrote that member off. It then joined as a new node, whose data is void.

**Fix.** A node on another machine writes a member off only if running nodes have every write that the member may have. The map also remembers each member that was written off for its address. One that returns after a loss waits for `recover`, which merges its copies. A model tester showed that this then displaced the interim members, with keys that had moved to them. So the command is refused until those are started elsewhere or forgotten. See [the options](../cluster/displaced-members.md).

**Tests.** `new_node_at_a_members_old_address_erases_its_copy`, `one_start_on_a_wrong_path_erases_the_segments` and `segments_of_a_wrong_start_cannot_be_recovered`.

**Cost.** If every holder of a partition is replaced by another machine at its address, each now needs a `forget`. etcd's records have format 6, which reads the earlier ones.
