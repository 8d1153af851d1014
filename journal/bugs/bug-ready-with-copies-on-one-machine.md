# `ready` and "Copies missing: 0" came while both copies were on one machine

**Found by** a model tester of the operator's tools. In a rolling reboot of two machines with two nodes each, the second machine's nodes
repaired to each other. The first came back and was ready at once, and the next reboot lost every key.

**Cause.** Status and readiness counted members, and took the moves that part copies for mere balance.

**Fix.** An outage no longer [brings copies together](bug-one-machine-counted-as-two.md). Where they are together, because a machine is new or was
forgotten, they count in `copies_missing`, and no node that starts is ready until they have moved.

**Test.** `Safety.CopiesOnOneMachineAreMissingAndHoldUpReadinessOnceThereIsAnother`. The tester's script waited for the repair onto one machine,
which no longer happens, so it now forgets the first machine's nodes to get there.

**Cost.** The first node of a second machine is not ready until it has a copy of everything, and so never if it has no room for that.
