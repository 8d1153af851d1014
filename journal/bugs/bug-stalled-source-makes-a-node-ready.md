# A stall of its source made an empty node ready

**Found by** a model tester, on real processes.

**How it showed.** A node said `ready` with a fifth of its objects, after its partner was paused for 2.5 s. The rollout went on, and lost a third of the kept keys.

**Cause.** A partition whose last complete copy is down counted as under no repair, and readiness is never taken back.

**Fix.** A node that came empty waits for a source that went down while the cluster ran. It does not wait for one that was down before it joined, once that one's machine refuses a connection, so two nodes can still be started in turn.

**Tests.** `stall_of_its_source_makes_an_empty_node_ready`.

**Cost.** Such a node is not ready until the source is back or forgotten.
