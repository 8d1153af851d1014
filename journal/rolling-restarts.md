# What a restart costs a busy cluster

## The problem

On 60 machines at 80% of the peak, a rolling restart held 88% of the offered rate, fell 67 s behind in 190 s, and failed 27 calls. Nobody knew where the time went.
It is now better, and still not good: the longest run held 98%, fell 40 s behind in 480 s, and failed 49 calls.

## On one machine

Sixty hosts were network namespaces, each with a node, an agent and 10 clients at the same rate for each client. A figure is the excess over a calm period, for each restart.
Each column is one run, of four and six restarts, on a shared machine. A third run was too disturbed to use.

| | Before | After `f1f0301`, `8ac9879` and `24c6839` |
|---|--:|--:|
| Edits of the map | 14 | 7 |
| Nodes' CPU, s | 6.9 | 2.7 |
| Clients' and agents' CPU, s | 3.8 | 0.8 |
| Connections to the restarted host | 490 | 295 |
| Its TCP segments, where a calm second has 1,800 to 2,000 | 5,090 | 1,820 |
| Segments on all hosts | 20,100 | 8,300 |

The first column's count of edits includes all the handovers after the last restart, so an edit's CPU fell by less than these totals suggest. The three changes were not timed apart.

- **The map.** Each client copied and checked 4,096 partitions for each edit, and each node encoded them all. A client now shares the unchanged ones with its last map.
- **Handshakes.** Most clients dialled the node within seconds. Small requests now go by the agent until the 32nd. On 60 machines, the node then took 50 to 150 connections a second for half a minute.
  Sending all single calls by the agent would end the dialling, but costs them two hops for ever.
- **Heads.** They were evened out only in a cluster at rest, which a rolling restart never is. A node could end up heading all its chains, which by my count is 22% more traffic: all the slack at 80%.
  A node now gets its heads back in one round, before it is ready.

## On 60 machines

Peaks were 964 on one cluster and 936, 787 and 884 on another, within seven minutes. So these hosts hide any gain of under a tenth. Each row is one run.

| Build | Pause | Offered | Held | Restarts | Worst put p99 | Failed |
|---|--:|--:|--:|--:|--:|--:|
| The three changes | 0 | 770 | 716 | 18 in 100 s | 27 s | 193 |
| With `Recall` (`21db91d`) | 0 | 749 | 656 | 15 in 64 s | 22 s | 0 |
| With a window on repair too (`621f66a`) | 0 | 749 | 654 | 11 in 55 s | 23 s | 0 |
| The same | 3 s | 707 | 691 | 56 in 475 s | 40 s | 49 |
| No window, and the map from the first node to answer | 0 | 707 | 689 | 19 in 82 s | 11 s | At least 3 |

The second and last runs began late on some machines. The last has the reports of only 46, since I gave the machines back too soon. My first script also had 59 machines poll for their turn, 2.5 times a second.

**The 193 were my doing.** A put that was in doubt when its head stopped could still be retrying when that node headed the chain again, since that now took 4 s. The node's log has a gap there, so it said `TooOld`.

| Option | Verdict |
|---|---|
| Hand no heads back for 10 s | No bound, since a call's timeout is the caller's. It would also double the length of a rolling restart |
| Send the log with the repair | It changes the horizon's invariant, on which every retry rests |
| **The client asks the second copy, whose log has no gap** | Built. The head has already fenced the earlier attempts |

A few such failures remain. I expect that they are writes whose second copy was restarting too, but did not check.

**Of the 49,** 34 clients had no answer for 10 s from one node, which logged nothing. That is not explained. Eight were refused for 10 s by a node that took 13 s to catch up.
Reading that code showed that a client fetched a new map from the *last* node of a batch to mention it, which is its slowest, and asked the same one again after a failure. It now asks the first, and then another.
The last row has that change, and its backlog stopped growing, but it is one short run.

**The window gained nothing.** I thought that a repair's 40 MB in flight delayed the puts to the same node, and kept it to 80 ms of what the receiver took. `c6e43fc` removed it.

## What is left

A joiner takes part in every write. So while a node that has missed much is catching up, nearly every batch waits for it. After 15 s away, which is all of a 512 MiB node, the put p99 reached
2.1, 2.5, 3.1 and 12 s on four returns, and 8.5 and 10 s in a run that began behind. The stand-ins could go on taking the writes until the node has nearly caught up. That needs a third copy in the chain for a while, and is not built.
