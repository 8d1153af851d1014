# A stall of its source made an empty node ready

**Found by** a model tester, on real processes.

**How it showed.** A node said `ready` with a fifth of its objects, after its partner was paused for 2.5 s. The rollout went on, and lost a third of the kept keys.

**Cause.** A partition whose last complete copy is down counted as under no repair, and readiness is never taken back.

**Fix.** A node that came empty waits for a source that went down while the cluster ran.

**Tests.** `stall_of_its_source_makes_an_empty_node_ready`.

**Cost.** Such a node is not ready until the source is back or forgotten.

## A source that had exited

The first fix did not wait for a source that had exited before the node joined. A rollout then rebooted that source, and 187 of 600 kept keys were lost (`cluster/empty_node_is_ready_while_its_source_is_down`).
That exception is gone. So where two partners of a running cluster are down and one is empty, both must be started before the empty one is ready. With one copy there is no source to wait for, which a first version missed.

A cluster that was wholly down still starts one node at a time. There, all were ready while a rebooted node had 1 of its 335 objects. Its source now waits for that refill (`cluster/started_cluster_is_ready_before_a_refill`).

## At a new address

That wait was once undone for a node at a new address, so that replacements for two lost machines would be `ready`. That was a wrong guess: a lost machine looks just like a process that has exited
on an intact segment, which a rollout would replace next (`cluster/node_at_a_new_address_is_ready_while_its_source_is_down`).

So every empty node waits. Replacements for all of a chain's machines serve at once, and are `ready` once the lost members are forgotten. `tests/cli/test_replacement.py` checks both.
