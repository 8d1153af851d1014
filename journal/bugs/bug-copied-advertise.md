# A node with a copied `--advertise` got the real member written off

**Found by** a model tester of the operator's tools. The second node waited in silence. At the member's next restart it was taken for an empty
successor, and with one copy a third of the keys were lost.

**Cause.** Naming an address was taken as proof of holding it.

**Fix.** A node speaks as a successor only after it has pinged itself at that address (`src/control/succession.cc`). If the member answers there,
the node exits and says why. If nobody does, it logs a warning and waits.

**Tests.** `test_a_node_with_a_running_members_address_exits_with_the_reason` and
`test_a_node_that_only_advertises_a_stopped_members_address_does_not_replace_it`.

**Cost.** Behind a NAT that does not let a node reach its own address, an empty node replaces its predecessor only after `forget`.
