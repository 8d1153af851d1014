# A cluster collapsed under its own retries

**Found by** a model, on 60 machines. A model tester then showed it on one.

**How it showed.** After one pause, calls ran at under 5% of their calm rate for good, and healthy nodes were marked down. A take made 120 dials if three nodes were 0.4 s late. With all that late, no queue put succeeded. Nodes ran out of files.

**Cause.** A request that was given up reset its connection, timeouts did not learn from being hit, nothing bounded retries, and a node admitted connections faster than it could serve them.

**Fix and cost.** See [the design](../cluster/waiting-sends-less.md).

**Tests.** `simulate --lateness`, `queue/takes_redial_nodes_that_are_only_late`, `queue/queue_puts_never_succeed_once_nodes_answer_late`, `clients/crowd_of_connections_takes_all_of_a_nodes_files`, and the unit tests of `Budget`, `Timeouts`, `Connection`, `Loop` and `Gate`. `bench/crowd` has the loads that need idle cores.
