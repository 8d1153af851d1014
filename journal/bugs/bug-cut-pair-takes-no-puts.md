# Open: a pair that is cut from the other nodes takes no puts

**Found by** a model, with `ControllerTest.RandomCutsLeaveTheSoundNodesUpAndTakingWrites`. That cuts off a rack or a chain's two nodes, or cuts those from each other, in one direction or both.

**Cause.** If the pair still reaches etcd, one of them is taken out. The other then has last copies, so it stays, and it can reach no second copy.

**Not built.** Taking it out too would let puts go on above it, but its stored keys could then not be read. Bringing its partner back for their shared partitions needs members that are only partly up.

**Test,** expected to fail: `cluster/pair_that_is_cut_from_the_rest_takes_no_puts`.
