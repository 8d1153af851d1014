# Marks of removed prefixes stopped removals, and held up a node's return

**Found by** four testers, which were models.

| How it showed | Cause | Fix |
|---|---|---|
| `remove_prefix` failed for every job after about a hundred calls, while a node or a pair was down | Each call left a tombstone in each of its partitions, for any prefix | [Marks share tombstones](../cluster/absent-copies.md#the-record), and a prefix with no values of one copy leaves none in single partitions |
| The node's keys stayed away for minutes after its return | The merge searched the partition once for each mark | One search serves them all |
| It failed once the stand-in had stopped too, or the node had failed again in its merge | One outage had one stand-in, and no removal ran above a merge | A single partition gets another, and records removals while its merge waits |
| It failed if the node died during the call | The stand-in could not tell whether a key had existed | The partition is surveyed again, and the count is partial |
| Listings and removals failed once one of a pair was back | Clients took that node for the source of a merge | They ask a layer only in a merge that has no room |

**Tests.** `Marks.*`, `cluster/removals_stop_for_every_job_while_a_pair_is_down`, `cluster/return_of_one_of_two_copies_*`, and in `one_copy/` the cases `removals_*`, `calls_fail_long_after_*`, `ready_node_serves_no_values_*`, `restart_of_a_rack_*`, `removal_waits_*` and `remove_prefix_fails_*`.
