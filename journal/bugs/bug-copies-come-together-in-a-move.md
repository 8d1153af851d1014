# A crash during a move left both copies on one machine

**Found by** a model tester of the cluster's core. A copy was moving between two nodes of one machine when the node with the other copy
crashed. Puts were acknowledged on that one machine, and went with it.

**Cause.** The planner called the move off, counted two copies, and recruited nobody.

**Fix.** A copy that is being replaced stays so if it is beside its successor, and heads acknowledge only on copies that are apart.
See [the count of machines](bug-one-machine-counted-as-two.md), which has the cost.

**Test.** `Safety.ACrashInAMoveWithinAMachineLeavesCopiesApart`.
