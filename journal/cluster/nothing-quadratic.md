# What grew with the square of the nodes

On [250 machines](250-machines.md), 13,000 clients that started together had about 15 nodes taken out, and each node held about 620 sockets before any client came. A model looked for what a node or a client pays for each member, and for each edit of the map.
**The changes below were measured on one loaded machine, at `-O1`, with up to 52 real nodes and 1,010 simulated ones.** So trust the counts more than the times.

## Sockets between nodes

Pings were the suspect. But in the simulator a founder called under 30 peers, however many there were, while a real node among 40 had 160 descriptors. `ss` showed idle links of the data plane, with a few KB sent on each.
They were the queues' letters: every node told every new head that it had nothing to pass on, with no queue in use. At a founding that is every pair of nodes, and at a failover every node writes to the one that is busiest.

| Option | Outcome |
|---|---|
| Close idle links | Each failover would then cost its new head a handshake with every node |
| Only holders write | A node may skip the one map in which it held the partition. The head that awaits it would wait out a lease, for 30 s |
| **The head asks those that it awaits** | Kept. The old head, and a node with something to pass on, write unasked. So each word that is sent would have been sent before |

Those letters were also how a head learnt the longest lease of any node. That is now in the map, so it is known even of a node that the head never heard from.

| 40 nodes, two runs each | Before | After |
|---|--:|--:|
| A node's descriptors | 168, 155 | 65, 66 |
| Packets to found the cluster | 38,000, 34,100 | 10,800, 11,300 |

Membership's own connections now close after 10 s unused. A newcomer still pings every member, but 32 at a time, and each only until it answers. It used to need all to answer in one half second, and otherwise began again.

## A crowd of clients

A client has one connection to each node that it has called, and 20,000 sockets on a machine were both ends of those. A placed writer needs only its own pair. The benchmark's clients all call `transports()`, which dials every node.

`python -m bench.scale --nodes 48 storm` starts 160 such clients, with all packets in one queue of 40 Mbit/s. They need 7,700 connections. Each row adds to the last.

| | Seconds | Connections |
|---|--:|--:|
| Before | 17.9 | 81,400 |
| All the changes on this page but the next | 3.8, 4.4 | 12,700, 13,600 |
| A thread dials 16 nodes at a time, and watches at most 8 that it misses | 4.0, 4.4 | 11,800, 11,600 |

An earlier run of the old code, with 52 nodes, failed after 172,500 connections. I credited the pacing, until the middle row was run. The gain is probably the first map, which was 123 KB of partitions and is now 10 KB, since those that are alike go once.
Pacing is kept for the bound that it gives: a machine's 52 clients can have 832 handshakes under way among 250 nodes, and not 13,000. It costs a lone client three round trips for each 16 nodes, once.

**At 15 Mbit/s the storm still collapses,** with pacing or without, after 190,000 connections. The suspect is the knock that a node sends at each tick while its ping is late. Here 48 nodes' knocks share one link, which real machines' do not. It was [later traced](../testing/sponsors-as-a-user.md#the-storm-on-a-thin-link) to the clients' own dials.

A node's call to a peer used to drop its connection when it timed out. The next call then queued behind the clients' handshakes, and was given up in its turn, as [clients' once were](connecting.md). Now the connection or its dial is kept if the peer's kernel has acknowledged it all.

## An edit

A map's partitions are a `SharedList`: two bytes for each, which pick from kinds that successive maps share. A copy is still deep, so the planner's references behave as with a vector. Copying on write was rejected, since a reference taken before a write would silently go stale.
Chains stored inline would have changed a type in 40 files, and left every pass as long. The controller's passes now test each kind once, and the client's own class for sharing partitions is gone.

In a join of four nodes to forty, an edit cost a node's membership thread 2.96 and 2.23 ms before, and **1.90 and 1.41 ms** after. That includes its polls and reports.
**So an edit does not yet cost only what it changes.** The profile is flat. The queues' registry still makes about ten passes over all partitions, a change of any member has every role worked out again, and the saved map is encoded whole after every few edits.

Moves take as many edits as before. After a rack's loss among 100 full simulated nodes, 190 of 197 edits regrouped the copies, about six at a time, since a full node may hold only 1/64 over its share.

## `stat`, and idle queues

Each node listed every member in its statistics. Now the client asks for at most 4,096 such entries, which is all of them up to 64 nodes, and the editor always lists them. If no node of the sample answers, it asks all.

A node with takers told every peer so each second. A repeat that has no news now waits twice as long as the last, up to a second for each 16 peers. Among 1,000 nodes an idle queue costs a node under 32 notices a second, where it cost 999.
A node for each queue to meet at would also have ended the links between all nodes that have takers. It would have added a hop to each item and another failover, so it was not built.

## A thousand nodes

`AThousandNodes` runs real controllers on a model of the data plane. These are the most that any founder but the editor paid.

| | Simulated s | Edits | Calls, both ways | Their bytes | Peers | Requests to etcd | Their bytes |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1,000 are founded | 0.8 | 1 | 47 | 4,511 | 35 | 17 | 179,000 |
| Ten are admitted | 3.9 | 2 | 171 | 16,523 | 18 | 30 | 88,000 |
| A rack of 20 is lost, until every partition has two copies | 2.8 | 26 | 132 | 12,999 | 20 | 69 | 70,000 |

The editor still reads every member's record at each poll, which is about 300 KB. The planner alone leaves each node 8 or 9 partitions after each of those steps, with 9 edits for the join and 35 for the rack.
