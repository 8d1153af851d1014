# A node that is far slower than the rest

## The problem

A node whose link had half of what it needed held 94% of put batches among 40 nodes, for up to 22 s, until it was mended. Nothing complained of it: it took bytes, answered pings, and its timer woke on time.
[The earlier design](slow-nodes.md) had chosen that, since under overload a closed loop piles its queue on the slowest machine, and healthy machines then differed by 28 times in their waits.
On 60 VMs, where some are half as fast, [named keys left the machines half idle](../speed/placed-puts-on-sixty-machines.md) for the same reason.

The goal: the other hosts have 90% of their rate back within 3 s, and a cluster that is only busy moves nothing.

## What to measure

Only the last row was built. The others were rejected by reasoning.

| Signal | Why not alone |
|---|---|
| The time of the ring's pings | A fair queue, which is Linux's usual one, lets a ping pass a full link. And health should not wait behind bytes at all |
| A node's rate while it has a queue, against the best that its peers have shown | If it is slow from the start, a closed loop never lets the others show more |
| How busy its threads are | It misses links, and 27% to 78% was normal |
| How long writes wait for the next copy | Both nodes of a pair see that, whichever is slow. A hot pair sees it too |
| **That wait as the harm, and large pings to third parties as the blame** | Chosen |

Each of the three conditions in `lag_watch.h` answers one way to be wrong: all are busy, the node that asks is the slow one, or the pair has more to do. The last matters for placed puts: one host that writes flat out beside idle ones has a queue and calm witnesses.

The node that sees the wait does the asking, so the editor gets one line and not a stream of figures. A cluster with no waits sends nothing.

## What to do about it

A link that is too slow inwards is not cured by losing heads, since every copy takes every write. A short processor often is. So there are two stages, and the first is a trial of at most 3 s.
Clients needed no new field: a node that heads nothing is read last.

No signal can tell a node with half of what it needs from the slowest of a closed loop. They are the same state. So taking it out is itself the test. In a closed loop the wait is the queue over the node's rate,
so if another node then has a wait over half as long, little was gained. The first is then excused, and keeps its place under the bound, so that no other is tried for minutes. It is back long before its copies would be made elsewhere.

A large ping cannot show that an idle link has mended, since a token bucket passes it at full speed. So the way back is a trial, with a wait that doubles from 10 s. Each failed trial costs about 2 s of slow puts.

## Measured

`bench/slow_hosts.sh`, single runs at `-O1` on four cores of a machine with a load of 40. Each figure is the median host's put p99 in ms, for the puts that were due in that second. The fault begins in the fifth second. Nothing was wrong or lost, and only the one call below failed.

| Fault | Each second | Demoted, out after |
|---|---|---|
| 8 hosts, 200 named puts a second each. One link falls from 400 to 75 Mbit/s | 48, 149, 80, 134, **1158, 2282, 1158**, 82, 95, 22, 292 | 1.6 s, 3.0 s |
| 6 hosts, 1,500 a second. One node is stopped for most of each 10 ms | 92, 64, 125, 148, **182, 359, 482, 350, 472**, 125, 173, 82 | 2.0 s, 3.2 s |
| The first again, with the shorter trial. The link mends after 8 s | 71, 164, 122, 144, **526, 1745, 608**, 87, 94, 37, 331 | 1.7 s, 2.4 s. Back 20 s later, and heading 20 s after that |
| 8 hosts in a closed loop at 100 Mbit/s, three of them at half of that | 105 to 11,811. One call failed | One went out, and was excused 7 s later. Nothing more in 30 s |
| 8 hosts in a closed loop, all links at 100 Mbit/s | 835 to 2,055 | Never. No round found the witnesses calm |
| 6 hosts in a closed loop, short of cores | 124 to 312 | Never. No round blamed a peer |

In the first, the slow node's partner timed it at 146 to 500 ms, and the witnesses at 0 or 1. The slow node timed the witnesses at 30 to 450, and so blamed nobody.

## Wrong guesses

- The first floor was 40 ms, and a dip below it cleared the evidence. With two writers on each host the wait hovered about 50 ms, and naming took 2.8 s. The floor is 25 ms, and the evidence fades.
- A fixed second between the stages made the first row take 3.0 s. A queue that has grown by half now ends the trial at 0.5 s.
- After a node is out, its partner does the work of both, and looked slow for a second. It has last copies, and 1.45 times the work, so either rule spares it.
- A node that was out was awaited for its `--rejoin-wait`. With no segment that is 5 s, so the two later runs made its copies elsewhere and moved them back, in up to 200 edits. That short wait is meant for a node that returns empty. One that is out still has its data, and is now awaited for a minute at least.

## What is left

- The partner of a node that is out sends five shares of bytes where it sent three. Where links are over 60% full, it is the next limit.
- A node that mends just as it is taken out stays out for 20 s. The chaos test's `slow-link` met that in its last fault: it saw a whole cluster, the node left 5 ms later, and its old copy's memory was not free within 4 s. A shorter first wait would make every lasting fault strike twice, so that stands.
- Two slow nodes of one pair blame nobody, and neither could be spared.

## On 250 machines

It took out nodes that were only busy. In three minutes at 40% load, with one slow link injected, 29 were demoted and 11 left out. Ten more went as stalling while 13,000 clients started. Six partitions then waited out a rack's cut, since their other copy was out.

Five witnesses cannot tell a fault from the tail of 250 machines: some node is always eight times slower than five others. And a bound of one in 20 is twelve nodes there. The editor sees all that are named, so it now counts them.
A node goes out only while fewer than two others, or one in 100, are over a quarter as slow. Stalls have the same bound. A real fault's queue grows, and so passes the rest. This is tested on the planner, and has not been run on those machines.

## The exact rules in 0.4.0

[One judge](one-judge.md) has since raised the floor to 0.1 s, and leaves a node out only for waits of 2 s.

A node whose writes wait over 25 ms for the next copy times a ping of 20 KB to five other nodes, and then to that copy. It names the copy to the editor once all of these have held for 0.7 s:

| Condition | It rules out |
|---|---|
| The writes of three quarters of those others wait an eighth as long, or less | A cluster that is busy all over |
| They answer four times as fast as the copy does | That the node which asks is the slow one |
| The copy handles at most 1.3 times their bytes and requests | A node that only has hotter keys, or a busier host's placed puts |

| Stage | What it means | It ends |
|---|---|---|
| `demoted` | The node heads no partition, and clients read there last. It keeps its copies | After its wait, or in `out` if writes still wait for it 0.5 to 3 s later |
| `out` | It is left out, as for a restart. Past its `--rejoin-wait`, and a minute at least, its copies are made elsewhere | In `demoted`, after its wait or as soon as its copies are needed |
| `excused` | It was out, and writes then waited as long for another node. It has its full part again | After 2 minutes or more, or if it gets twice as bad |

Nothing shows that an idle node has mended, so it is tried again. The wait is 10 s, and doubles with each `demoted` or `out`, up to about 11 minutes. A restart of the node ends it.
One node in 20 may be in these stages, and one always may. At that bound, a node that is twice as slow as one of them takes its place. None goes `out` while two others, or one in 100, are over a quarter as slow, since the cluster is then overloaded. A node with a last copy is left alone. Its partner does the work of both meanwhile, as after any failure.
