# Open: clusters that do not start or heal

Earlier models noted these, and model testers showed those that have a test. No fix has been tried for any.

| Bug | Cause, by reading | Test, expected to fail |
|---|---|---|
| Repair never ends on full nodes | It stops where kept objects take 90% of a node, and readiness waits for it | `cluster/repair_never_ends_on_full_nodes` |
| The last node was killed, and the others wait 5.5 minutes | It may be serving on its own word, without etcd | `operator/cluster_whose_last_node_was_killed_cannot_start` |
| Without etcd, one death stops a cluster of three | A member is left out of vouching only among four or more | `etcd/one_death_without_etcd_stops_three_nodes` |
| etcd is lost in an edit, and puts stall | Nobody knows whether the edit was stored | None |
