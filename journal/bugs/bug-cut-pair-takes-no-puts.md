# A pair that was cut from the other nodes took no puts

**Found by** a model, with `ControllerTest.RandomCutsLeaveTheSoundNodesUpAndTakingWrites`. That cuts off a rack or a chain's two nodes, or cuts those from each other, in one direction or both.

**Cause.** The only remedy for a cut link was to take one end out of the cluster. A last complete copy cannot go, so its puts waited, also where two such nodes were cut from each other.

**Fix.**

- Members on the far side of a cut that have all of a partition between them stay in, and one that is out returns. So does a member that is cut only from those that stay.
- A link that a write has waited 5 s for is taken out of each chain that has it. One end stops answering reads, and becomes an old copy. This replaces the rule for stand-ins alone.
- No copy is placed across a link on which pings fail, if there is any other place.

**Tests.** `cluster/pair_that_is_cut_from_the_rest_takes_no_puts`, `cluster/puts_wait_between_two_last_copies`, `cluster/chains_go_round_a_cut_and_keep_every_write`,
`ControllerTest.APairThatIsCutFromTheRestServesItsOwnPartitions` and `ControllerTest.ChainsGoRoundACutLinkBetweenTwoLastCopies`. The random test no longer excuses a last copy.
Among 60 simulated nodes, a cut pair took writes again after 4 s.

**Wrong guesses,** both found by further seeds. A sound node that went out on partial evidence could never reach the pair, and so never returned. And the two took turns at being out,
since each was judged while the other's registration had been challenged.

A change of the secret node by node looks like such a cut, and the repairs round it evicted up to half of the objects (`operator/changing_the_secret_node_by_node_loses_objects`). None of this now applies while secrets differ.

**Cost.** A chain whose copy is up but cut off is repaired at once, with no `--rejoin-wait`, so full nodes evict for it. Where the head leaves, its queue items wait for one lease's time, since it cannot pass its leases on.
A node that was out returns only once no member's last ping of it has failed.

**No fix** for a last copy that reaches no other node. A put needs `copies` nodes, and fresh copies elsewhere would close the keys that only it can serve. The case is `cluster/last_copy_that_reaches_no_other_node_takes_no_puts`.
