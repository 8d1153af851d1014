# A drained node kept its share of a limit

**Found by** a model tester of the clients.

**How it showed.** While a drained node was up, a queue with a limit of 32 MiB was `Full` at 16.

**Cause.** The limit was split over the members that are up, though a drained one heads nothing.

**Fix.** It is split over those that are up and not drained.

**Test.** The case `queue/drained_node_keeps_its_share_of_a_limit`.
