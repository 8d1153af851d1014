# What a restart costs a busy cluster

## The problem

On 60 machines at 80% of the peak, a rolling restart held 88% of the offered rate, fell 67 s behind in 190 s, and failed 27 calls. Nobody knew where the time went.
It is now better, and still not good: all 60 restart in 383 s with no pause, at 98% of the offered rate. The worst writers fall 42 s behind, and 2 calls fail.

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

A few such failures remained, for [another reason](#what-traces-showed).

**Of the 49,** 34 clients had no answer for 10 s from one node, which logged nothing. It was the editor, and [the fence](#what-traces-showed) is the likely cause. Eight were refused for 10 s by a node that took 13 s to catch up.
Reading that code showed that a client fetched a new map from the *last* node of a batch to mention it, which is its slowest, and asked the same one again after a failure. It now asks the first, and then another.
The last row has that change, and its backlog stopped growing, but it is one short run.

**The window gained nothing.** I thought that a repair's 40 MB in flight delayed the puts to the same node, and kept it to 80 ms of what the receiver took. `c6e43fc` removed it.

## What traces showed

I had assumed that the restarting node was the bottleneck. So a quarter of the batches, and every slow one, logged each attempt, its refusals and the last node to answer, and nodes logged what they sent.
It seldom was. A catch-up was 40 to 110 MB, and most were over in a second or two. Batches waited for the slowest few machines, which a restart's extra work pushes past saturation. There were four causes.

**A peer's link starved** (`d4dc802`). The slow heads came in pairs that shared a next copy, and `ss` showed 2.5 to 4.7 MB unread on that node's two links. Its loop gave each ready connection one read of 256 KiB,
and a link carries as much as 30 agents do. It now gets a read for every two ready connections. A fixed larger share was not built, since large values would then hold up small calls on an idle node too.

**Each new term refused the next put** (`2158eda`). Most of a restart's terms leave the head as it was, so it now takes first attempts from any term that it has headed without a break.
While a node caught up, batches with a `WrongNode` fell from 15–45% to about 1%. Clients of a large cluster then needed the map less often (`0de861f`), which was not timed apart.

**A clean stop left writes in doubt** (`e7bef72`). One failed put had a map 23 edits old. Its head stopped, and the next had restarted since, so its log did not reach the put's term.

| Option | Verdict |
|---|---|
| Confirm the map before a write after a pause | A round trip for each idle client's put, and it only narrows the window |
| Have the retry give its age | A put's safety would rest on clocks, and a window would still be left |
| Go on answering for a second before closing | The idle clients are the stale ones, and may come at any time |
| **Finish the writes, and tell clients that the rest were not taken** | Built. It is exact, but only for a clean stop |

**Retries turned each other away** (`2c53a23`). Two calls ended with "no answer" after 10 s, and their traces showed that the node had answered 11 and 17 times, nearly always with `Stale`. The message names only the last wait.
That saturated head had left 1,300 puts unconfirmed, probably as its membership lapsed. Each retry raised its partition's fence above the floors of all that were on their way, so one got through in each round trip.
A fence now holds for its own write alone at first. `Stale` had reached over half of the batches after most restarts, and left the traces. Raising the fence only to the retry's floor was ruled out on paper, since floors in one tick tie.

Each row is one run, with no pause, and has the changes of the rows above it. The three clusters had peaks of 943, 994 and 1,016 with 1,200 clients, so compare only within one.

| Cluster | Build | Offered | Held | Restarts | Worst put p99 | Failed |
|---|---|--:|--:|--:|--:|--:|
| First | Before | 755 | 633 | 10 in 51 s | 23 s | 0 |
| | Earlier terms | 755 | 671, 682 | 10 in 48 s, 7 in 38 s | 17 s, 14 s | 0 |
| | The peer's link | 755 | 733 | 11 in 50 s | 8 s | 1 |
| Second | The clean stop, and fewer maps | 795 | 754 | 48 in 305 s | 51 s | 3 |
| | The fence | 795 | 749 | 9 in 69 s | 19 s | 0 |
| Third | The same | 774 | 758 | 60 in 383 s | 42 s | 2 |

The first row began 5 s late on some machine. With 3,000 clients the third cluster's closed loop relayed 968, but its readers fell 9 s behind and found 11,846 objects evicted.

## On one machine again, for 0.3.0

A model tried to make the failed calls show. Clients in a closed loop put and read `reads=1` values by TCP, and every process shared three saturated cores.

| Nodes | Calls at once | Restarts | Values | Slowest call | Failed or wrong |
|---|--:|--:|--:|--:|--:|
| 12, full | 128 | 24 in 81 s | 690,000 | 1.1 s | 0 |
| 24, full, of which three ran 60% of the time | 160 | 24 in 134 s | 641,000 | 1.8 s | 0 |

With 40 nodes on those cores each restart took 12 to 61 s, and the run was cut off before its clients reported. So the failures have no case, and nothing shows that they are gone on 60 machines.

## What is left

- **The backlog.** Nodes use 10% to 20% more CPU during restarts, at about 20 edits for each, and the slowest machines have none to spare. Fewer edits are the next thing to try.
- **The last two failures** had no traces. One named a node that took 18 s to restart, and one could not connect.
- **A joiner takes part in every write.** After 15 s away, the put p99 had reached 2.1 to 12 s on six returns. With the peer's link mended it was 2.3 and 1.8 s, so stand-ins that keep the writes for longer were not built.
- **A fetch from a silent node** waits until the map has it as down, about 1.1 s. A `get` could give up after a lookup's hedging time and ask the other copy. A lease that the program holds cannot. It is not built.
- **`get(wait=)`** wakes 45 to 63 ms late at p99 while partitions move, and 34 to 39 ms late at rest on the same busy cores. So most of that is not the moves.
- **Not traced:** 0 to 2 refused puts in a restart at 85% kept, one `weights.publish` in three refused for room after two nodes were replaced, and the 22 ms of a `remove_prefix` in a repair. Outside one it takes 17 to 39 ms.

## A rack at a time

Restarting 256 big nodes singly would take hours, so the runbook allows a rack at once. That needed no new code, but had not been timed under load.
`python -m bench.faults restart-racks --mib 256 --threads 1` restarts nine full nodes in three racks, with 60% kept, at half of the peak.
In one run on four busy cores, it held 6,044 of 6,087 puts a second. The slowest single put and get took 0.20 and 0.23 s, and the worst second's p99 was 0.48 s for the job's puts and 0.92 s for its reads.
Nothing was refused, lost, failed or wrong. It has not been run on separate machines.
