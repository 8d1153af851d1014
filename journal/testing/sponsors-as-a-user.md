# Sponsors and large clusters, as a user

A model that wrote neither tried [sponsors](../cluster/sponsors.md) and [the changes for large clusters](../cluster/nothing-quadratic.md) on real processes.
They ran at `-O1`, on four cores of a machine with a load of 50 to 230. **It found no stale read, no loss and no hang.**

## Stale reads

Each node had a network of its own, and a reader inside it that was cut off along with it. A writer outside counted up 24 keys.
A read was stale if it was below the last put that had been acknowledged when it began. A queue had one producer and two takers.

| | |
|---|---|
| Clusters | Three to nine nodes, with no racks, three or four. The nodes were nearly empty |
| Faults, about 85 | Islands of nodes, with a member of etcd or none. A rack with etcd's leader. Nodes cut from etcd, or from their peers. Pauses that ended in a cut. Outages of etcd, also with an island. Kills, rolling restarts, and joins and drains between three and five members |
| Reads | 470,000, and none was stale |
| Items | 26,000. None whose put and `done` were answered was lost, or done twice |
| With the 4.5 s limit on a sponsor's word taken out | 1,976 stale reads in four cuts of three nodes among five. The same cuts gave none with it |
| ThreadSanitizer | Six of those faults, and no report |

Eight nodes of `3f245ef8` in four racks, with one down, were stopped or killed, and started on the new program. Both times they were whole in 2.2 s, with every key right. A paused node then held puts for 0.8 s.

Two leads were followed. `simulate --moves --seed 187` fails on the code that showed it, and passes with "Let no lookup pass a remove that has found its key".
`SlowCopy.ThatKeepsStallingIsLeftOutAndThenSentOnlyWhatItMissed` passed eight times of eight under AddressSanitizer, so its one failure is still unexplained.

## A rack's failover

The suspect was that the editor takes a rack's nodes out one edit at a time. But such edits came 30 ms apart. In the slow runs, the first came 1.6 s after the election.
That is the 1.5 s timeout of a write after two failures. etcd drops a write that it has sent to a leader that is gone, and a node that goes round the members may also write to the one that was cut off.

A node now gives up its calls when an answer shows a new Raft term. It also gives up those at a silent member that it has left, once a later call is answered elsewhere. Neither makes it leave the member in use, and nor does etcd's "leader changed".
Cancelling as soon as a member is left was rejected: on a slow link every member is left in turn, and no lease would be renewed.

Three nodes of twelve were cut off with etcd's leader, and with the editor in every third cut. The first two rows ran side by side.

| Seconds: median and range | Cuts | Slowest put | The part after the election |
|---|--:|--:|--:|
| Before | 12 | 3.15 (1.86 to 3.60) | 1.79 (0.75 to 2.10) |
| Both rules | 12 | **1.81** (1.51 to 2.51) | 0.49 (0.26 to 0.93) |
| Both rules, earlier, beside another test | 9 | 2.11 (1.62 to 4.02) | 0.79 (0.25 to 2.39) |
| Only the rule on terms, likewise | 13 | 2.11 (1.51 to 3.59) | 0.86 (0.50 to 2.40) |

**So the goal of 2 s is met in half of the cuts.** The election takes 1.0 to 1.8 s, and a read at the lost member up to 0.5 s. The run of 4.02 s was not explained.

One rack was cut off 1.5 s after four nodes had returned, and was not replaced in the 5 s of its cut. The likely cause is that former sponsors still count for that long, so that two of them may be in one rack.

## The storm on a thin link

`python -m bench.scale --nodes 48 --storm-mbit 15 storm` failed in two runs of five, with 24,000 to 87,000 connections. At 10 Mbit/s it failed with 196,000.

The failure detector's knocks were the suspect. With fewer of them, the run at 10 Mbit/s still failed, with 123,000. A count of `connect` by caller gave 11,000 to knocks, and nearly all the rest to clients.
**A client gives up a dial that has no answer in 1.5 s, and dials again.** This link's queue can hold 16 s at 15 Mbit/s, and once it holds 1.5 s no dial ends. A longer wait would delay every return from a cut. [A later count](../cluster/late-all-over.md#the-nodes-kept-the-link-full) gave most of the connections to nodes.

"Knock less often once a machine has been silent for a ping's timeout" was reverted. In turns with the old code at 15 Mbit/s, it made 77,000, 67,000 and 53,000 connections against 67,000, 87,000 and 68,000, and each failed twice.

## An idle node

Nothing was changed. Among 48 nodes, each used 20 ms a second: 7.3 in membership, 4.2 in timers, 3.3 in the control threads, 2.2 in watchers, and 1.5 in calls to etcd.
