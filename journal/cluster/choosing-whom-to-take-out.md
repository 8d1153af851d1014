# Choosing whom to take out for a cut

| Option | Outcome |
|---|---|
| Limit how many nodes may be out | Rejected. A rack of twenty must be able to go |
| Every node pings every other, always | Rejected. It costs 3,540 connections on 60 idle nodes |
| Ping all peers at once when a write sticks | Rejected. Four threads make those calls, so silent peers would make the rest look silent |
| One ping at a time, in a random order, only during trouble | Chosen. In a large cluster the first choices rest on a sample, so they must be able to change |

The smallest cover of a graph is hard to find. Taking the node with most links first is exact for a star, and for a cut between two groups once all its links are known.

A last complete copy that is cut from most peers allows reads of its older keys, or puts, but not both. It stays, so reads go on. But if its partner was taken out in its place, it is
the only fault, and it goes.

A first attempt let the partner return only after the cut node had gone. On three nodes, one was then up when the chains stopped, too few for fresh copies, and a third of the puts still failed.
So a node that is needed returns in the same edit, and relieves no stand-in of a chain that is about to stop.

## The exact rules in 0.4.0

| Event | Outcome |
|---|---|
| Nodes reach etcd but not each other | They complain of each other to the editor. [A few nodes](../../docs/failures.md#slow-or-cut-off) are taken out, so that the rest reach each other: at once if the pings show that one alone is cut off, and otherwise after 2.5 s. Each returns once full-sized packets pass between it and every peer, after a wait of 2 s. That doubles, up to 32 s, each time that it is taken out within 32 s of its return |
| A node is cut off from clients only | Reads move to another copy. Clients complain to other nodes, and within about 10 s it hands over the chains that it heads, until 10 s after the last complaint. It keeps its copies, so calls that need every copy still fail. One node in 20 may be treated so, once no repair is under way. Calls that wait for it go on at TCP's first try after the cut: within 2 s from Linux 6.15, and before that up to twice the cut's length |

| A write has no answer, and the peer's kernel | Complaints begin after |
|---|---|
| Acknowledges nothing, or refuses connections | 1.2 s |
| Is still taking the bytes | Never |
| Has the bytes, or has no room for them | 5 s, so a hung node is out after 7.5 s |

Slow links and large values get longer. A proxy between nodes acknowledges for them, so a cut behind one counts as the last row.

A node that has complained of a peer, or had no answer from two, for 0.8 s pings every member in turn, and asks them to do so too. The editor then chooses from all the cut links at once.

| Rule | Example |
|---|---|
| The node with most cut links goes, once a write waits for one of them | A rack that loses its uplink goes, and the other racks stay |
| A node that only waits for the next copy is not blamed | A hung tail goes, and the middle copy stays |
| A wrong choice is undone after 2.5 s | A loses its link to B, which goes. A then loses its link to C, so A goes and B returns |
| A last complete copy stays, and the other ends of its links go if they are up to two, or one node in 20 | With more, its stored keys are served, and its puts wait only if it reaches no node that could have a copy. But it goes if its partner is out in its place, and not for being slow, and its older keys then wait instead |
| The holders of a partition stay together if they are cut from most other nodes | A pair loses its uplink, but not etcd or its clients. It goes on with the partitions that it shares |
| A link whose ends both stay leaves each chain after 5 s, and no copy is placed across it | Both ends have last copies. One becomes an old copy of what they share, which is repaired at once. If it was the head, those queue items wait for one lease |
| A node whose secret most others refuse goes, with no write | It missed a change of the secret |
