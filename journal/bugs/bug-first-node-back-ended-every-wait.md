# The first node of a rebooted machine ended the wait for the others

**Found by** a model tester of the cluster's fixes. Three machines ran two nodes each, 85% full, and were rebooted in turn. With no put, 4% to 6% of the plain objects were gone.

**Cause.** Any node that came with a new segment ended `--rejoin-wait` for every member that was down. The copies of its neighbour, a second behind, went to full nodes, which evicted.

**Fix.** A node that replaces the member at its address ends no other wait. One at a new address ends the wait for one member, of its own machine if there is one.

**Tests.** `Planner.ANodeThatReturnsEmptyEndsNoWaitForItsNeighbour`, `Planner.ANewNodeEndsTheWaitForOneMemberAndPrefersItsOwnMachine`, and the case `reboot_of_a_machine_with_two_nodes_evicts`.

**Cost.** If one node is added for two that are lost, the second one's repair begins only when its wait is over, or it is forgotten.
