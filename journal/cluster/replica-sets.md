# Replica sets

## The problem

At 60 nodes a batch of 64 keys reached about 40 heads, and each forwarded over two links or more. Repairs and joins added links for good: a cluster grown one node at a time had six for each head.
In a trial on 30 nodes, fixed pairs with one head cut an object's CPU from 316, 323 and 283 µs to 281, 302 and 271, and the put p99 from 6.6, 6.7 and 5.2 ms to 4.6, 4.5 and 4.3. In a model, sharing the head's role cost 19% more CPU.

## The options

Only the last was built. The others' figures are arithmetic.

| For an odd node, or unequal memory | For | Against |
|---|---|---|
| Leave the surplus unused | Perfect pairs | Three nodes lose a third of their memory |
| The odd node forms a triangle with one pair | It has two partners | A join moves 1.5 shares, and a repair has two receivers |
| Compute a quota for each pair, and a whole layout | Easy to picture | Quotas must be feasible under racks, and their rounding moves data |
| Balance as before, and prefer moves that bring a set together (**chosen**) | No memory is unused, a join moves one share, and racks need nothing more | The odd node has links to all, for 1/30 of the traffic at 60 nodes |

Each member's set is stored in the map, so that matching cannot oscillate. Strays are regrouped by rings of moves, in which each node gives one copy and gets one. A set's order is not stored. It is what most of its chains have,
so a restarted head comes back as the tail, with no handover.

## Small clusters

Up to five nodes form no sets, and still even out their heads. So that code stays, though the runs and partner counts have gone.

`relay` in a closed loop by TCP, 2 s a run, taken in turn, with all processes on four Zen 5 cores. The machine's load was over 150, so these only suggest a direction. One pair of runs was cut short.

| Nodes | Thousands a second: no sets | Sets | CPU µs for each object: no sets | Sets |
|--:|---|---|---|---|
| 2 | 11, 18, 11 | 20, 22, 14 | 140, 123, 120 | 92, 111, 103 |
| 5 | 11, 13, 9 | 16, 13, 11 | 154, 142, 189 | 115, 138, 163 |
| 12 | 9, 11 | 10, 15 | 214, 195 | 184, 159 |

"No sets" has every node beside every other, which at 12 is more links than the runs had. Sets were expected to lose on two nodes, and did not. But shared cores hide a head that is busier than its tail, and queues are served by heads alone.
So small clusters stay as they were, until that has been measured on machines of their own. `kFewestForSets` is the one line to change.

## What moves

From `placement_figures`: the real planner, against equal nodes that finish each step at once. Copies moved, and the least possible.

| Members | Fullest over the mean | A loss | Its replacement | A join | A second | Two at once | A second drain |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 0.0% | 1,638 of 1,366 | 1,909 of 1,365 | 1,170 of 1,170 | 1,316 of 1,024 | 2,488 of 2,048 | 2,731 of 1,170 |
| 60 | 0.3% | 138 of 136 | 139 of 137 | 134 of 134 | 134 of 132 | 326 of 264 | 394 of 134 |
| 256 | 0.0% | 32 of 32 | 32 of 32 | 31 of 32 | 31 of 32 | 76 of 64 | 98 of 32 |
| 600 | 2.5% | 13 of 13 | 13 of 14 | 13 of 14 | 13 of 14 | 44 of 27 | 39 of 13 |

These were taken over three drafts of the planner. Each even number of nodes from six ended with no stray. In one run, 600 real controllers on a fake clock and etcd formed in 1.0 s, and were whole 4.5 s after a loss.

## What it costs

A repair has one source, not four, so at the same `--repair-rate` it takes four times as long: about 750 s for 400 GB. Only one node's loss matters meanwhile, not four, so the risk is the same. A faster repair that yields to clients has not been built.

## Wrong guesses

- A second join moved 1.4 shares at 60 nodes and 2.9 at 256, which looked like the price of exact balance. The first join had taken unequal numbers from the pairs. Among equal donors, the one with the largest set now gives, and both move 1.0.
- Matching in the map's order let an empty replacement choose first, and break up a pair. Six nodes then moved 4,502 copies. Members that share most go first.
- Moves that only passed on an odd copy held up the rings, and that replacement took 713 edits. It takes about 70.
- Sets were re-formed while a rack was marked down and still in its chains, so its restart moved data. They now wait for repair.
- A new rack's nodes were left over together, since old partners chose each other again: 520 strays. A place that must be in every set now goes first.

## Tails that headed nothing slowed the queue

Items are put and taken at their head. Half of the hosts had none, so their items crossed the head's link to be put, again to be copied, and again to be taken.
Tests of speed on one machine could not show it, since loopback has no links to fill.

`SECONDS_MEASURED=6 bench/hosts.sh 8 256MiB 200mbit bench/queue_hosts.sh`, one run each, on three cores of a busy AMD EPYC:

| | Items a second | Crossings of the network for each |
|---|--:|--:|
| 0.3.0, with no sets | 5,150 | 1.02 |
| Tails head nothing | 2,000 | 1.81 |
| **Each tail heads four partitions** | 6,400 | 1.00 |

With 24 hosts those cores are a limit too: 10,400, 6,600 and 12,000, with 1.46, 1.88 and 1.40 crossings. Beside compilers, they gave 7,700, 1,200, and 2,900 to 6,000.
One such run of the last design ended with "wrong or failed answers", and its report was not kept. Four others had none.

Keyed `relay` on the 8 hosts hardly changed: from 2,430 a second to 2,390, and in groups from 1,470 to 1,550. Its cost in CPU was not measured, and the two builds also differ in other commits.

Only that design was built. The other figures are arithmetic, for a batch of 64 independent keys.

| Option | Verdict |
|---|---|
| A tail heads 1/32 of its set's partitions | 49% more messages on 6 nodes, 15% on 24 and 6% on 60. On 256, one partition would hold half of a pair's backlog, and might fit on no other node |
| **It heads four, and at most an eighth** | About 6% more messages at each of those sizes. A partition holds an eighth of its pair's backlog, up to 256 nodes |
| Distant writers use tails too, so that takers there get a share | Their items would also pile into those four, and unequal nodes would fill unevenly |
| A taker moves to its set's head when its own node has nothing | It would never learn that its node has items again |
| **A node with no writers says so in its wants, and its set serves it in turn** | Chosen. No taker has to move, and the client no longer guesses its set's head |

A restart now costs four handovers, where it cost none. Until the map is at rest and they are done, that host's writers and takers are distant ones.

This was later [undone](../bugs/bug-backlog-on-a-tail.md), since those four partitions could not be repaired.

## Found by a later check

| Fault | Figures | Fix |
|---|---|---|
| Nodes that missed the first map could take a minute to settle, though empty. Single odd copies were passed on at every edit, so the map was never at rest, and no ring began | Against ideal nodes, 365 edits from four nodes to six, and 449 from five to seven. Larger rounds were the first guess, and left 381 and 457 | A node under half full has the larger rounds, and takes odd copies only at rest: 37 and 27. Fuller ones still trickle. With the rule for all, an upgrade of 60 nodes with three copies ended with three strays that no move removes. Nothing rules that end out on other paths |
| A taker on a tail's host waited at the tail | Of eight takers, those four got 5 to 7 items and the others 54 to 171. Before sets, each got 61 to 63 | It waits at its set's head |
| A writer there put to whichever head came next | Two pairs held three times as much as the other two | It puts to its set's head |
| With two racks, a second machine in one counted as spare, so the tail answered puts. Had its rack then gone down, the head could have served none that it had yet to hear of | Found by reading. Six kills of a rack did not show it | The spare must be a rack |

## The exact rules in 0.4.0

From six nodes on, the nodes form fixed sets of `--copies`: pairs, by default. Each node heads an even share of its set's partitions, so that [placed puts](../../docs/guides/placing.md) and queue items enter at their own host, and
it sends its writes over one link. Nodes of like size are matched, in different racks or machines, and a rack's partners are spread over the other racks. `stat --json` gives each member's `replica_set`.

Balance comes first, so no memory is left unused. A node that is left over, or is larger than its partner, takes the rest of its share in stray partitions, which it shares with many others.

Regrouping runs after repair and balancing, at the same `--repair-rate`. A node then holds up to 1/64 more partitions than its share, or one. A full one evicts for those, and takes the next round only once clients have put as many bytes on it. One that is under half full may hold half a share more. Where kept objects leave no room, it waits.

Up to five nodes form no sets. Each shares partitions with every other, and heads a part of them.

A chain changes its order by a handover, 256 partitions at a time. No data moves, but puts to those partitions wait for two edits of the map.
Handovers begin when two nodes of a chain differ by 15% of their fair number of heads, and the map has stood for 0.2 s, or for 3 s while a repair is unfinished.

An upgrade from 0.3.0 or before matches each node with one of its former partners, and copies up to half of all the data.
