# A node that only clients could not reach kept its partitions

**Found by** a model, from the manual's own limits. A model tester then showed it.

**How it showed.** With a node's port dropped for clients alone, puts to the partitions that it headed were
`Unavailable` for as long as the cut lasted. At 60 nodes nearly every large batch meets one of them.

**Cause.** Only peers complained of a node, and they reached it.

**Fix.** A client pings a member that has failed a call, or left one unanswered for 1 s. If a ping fails, another node
confirms the map, and a ping fails again, it tells another node, which tells the member. That one then asks to head no
chains, and the usual handover does the rest. Ten seconds after the last complaint it is given heads again.

**Rejected.**
- Taking the node out, as for a cut between peers. One client with a bad route could then start a repair on near-full
  nodes, and nothing but a timer could say when to let the node back.
- Acting only on a node that hears no client at all. A probe or one local client would hide the cut.
- Noting complaints in the registration of the node that took them. A restarted node that is denied heads would then
  wait for them, and never be ready.

**Cost.** Two pings a second from each client to a node that it cannot reach. That node's partners head its chains. At
most one node in 20 is treated so, and handovers wait for any repair.

**Open.** A miss and a listing need the word of every copy, since each evicts by itself. So does a put that reserves
room, because it is large or must wait. A model tester showed that they
still fail during the cut: `cluster/misses_fail_while_a_node_is_cut_from_clients`. To mend that, the node must leave its
chains, or another must ask it for the client. Neither was built. The first would be safe only for a node that hears no client at all.

**Wrong guess.** That clients need only the head to write. The tester also showed that a put on an open connection
went on waiting for the old head. It now turns to the new one: `cluster/put_waits_for_a_cut_node_that_has_handed_over`.

**Tests.** `cluster/node_cut_from_clients_is_never_replaced`, and `src/control/reach_test.cc`.
