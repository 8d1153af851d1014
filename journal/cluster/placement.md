# Placement

[Replica sets](replica-sets.md) have since replaced the runs and partners described here.

## The problem

The fullest of 60 nodes must be within 3% of the mean, a join may move at most 1.2x the minimum, shares
follow memory, and copies go to different hosts. With 4,096 partitions and two copies, a node holds
136.5, so 3% is four partitions.

## Options

All figures are from simulation (`placement_figures`), as the fullest node's excess over the mean.

| | 6 nodes | 60 | 600 | A join at 60 moves |
|---|---|---|---|---|
| Rendezvous hashing, mean of 20 clusters (commit 835ef72) | 2.9% | 19.8% (best 13.5%) | 90.8% | not measured |
| An explicit map, balanced by count | 0.0% | 0.3% | 2.5% | 134 copies, of 134.3 |

Rendezvous hashing needs no state, but its loads are binomial, and no seed came near 3%. The map has to
be stored anyway, for terms and in-sync sets, so choosing its contents freely costs nothing more.

## How the planner chooses

- **Shares** are split by host and then by node, each with a cap: a node cannot hold more than one copy
  of everything, nor a host more than it must. With one host there is no constraint at all.
- **A new copy goes to the emptiest node**, with ties drawn by lot. It used to be drawn by lot among all that were
  short, to give each node many partners. See [Few partners](#few-partners) for why that was given up.
- **A move** goes from the fullest node to the emptiest, only if they differ by more than one copy. Each
  lowers the sum of squared excesses, so there is no oscillation.
- **The copy that will leave is marked in the map** when the move starts. A new editor can then count
  what each node is going to hold without remembering anything.
- **A restarted node is readmitted in the edit that drops it**, before recruiting. It is then the only
  node below its share, and gets its own partitions back: 138 copies move, not twice that.
- **Repair has no limit in flight**, because a short chain takes no writes. Moves for balance have one.

## Few partners

At 60 nodes each head forwarded writes to about 40 others, so second copies almost never shared a packet. The first
map now deals the partitions out in runs that have one chain. A head has `kNextCopies` runs, and is last in as many.

Each row is one run of `relay` by TCP on 60 nodes, through a host agent. The machine was shared and overloaded, so
only the counts can be compared. The last three columns are worked out for nodes of 400 GB that send 512 MiB/s.

| Next copies | Messages for each object | Node CPU for each operation | Pairs of nodes that share a partition | Lost with such a pair | Repair of one node |
|---|--:|--:|--:|--:|--:|
| Any, as before | 6.17 | 79 µs | About 90% | 2.6 partitions | About 40 s |
| 8 | 5.83 | 69 µs | 27% | 9 | 47 s |
| 4 | 5.43 | 77 µs | 14% | 17 | 93 s |
| **2** | 4.72 | 62 µs | 6.8% | 34 | 186 s |
| 1 | 4.36 | 61 µs | 3.4% | 68 | 373 s |

Two has four fifths of the gain of one, at half its repair time. The risk hardly depends on the choice. Two machines
that are lost together lose as many partitions on average, more rarely and more at once. For a second loss during a
repair, fewer partners are at risk for longer: 745 node-seconds in every row.

Repair and moves do not keep to the runs, since that would move several times the least possible. A lost node's
copies go to everyone. A move prefers one that ends a stray pair or joins an existing one, so a replacement takes the
strays back. And the widest gap in heads is closed first, so a restarted node heads the runs that it did before.
From `placement_figures`, the mean number of next copies:

| `kNextCopies` | First map | Restart | Loss | Replacement | Then a join | Grown from 2 nodes at once | One by one |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1.0 | 1.0 | 2.8 | 1.4 | 2.1 | 15.1 | 4.7 |
| 2 | 2.0 | 2.0 | 4.0 | 2.5 | 2.9 | 9.4 | 6.2 |
| 4 | 4.0 | 4.1 | 6.1 | 4.7 | 4.8 | 9.5 | 9.1 |
| 8 | 7.9 | 8.0 | 9.7 | 9.1 | 8.9 | 14.6 | 15.4 |

So nodes should be in the first map if they can. Nothing regroups a cluster that has grown, or one from an earlier
release: that would copy data for no other reason. A ring with each node's successors as its partners was ruled out on
paper, since a join would shift copies all round it.

Two things went wrong. With a run's partitions numbered in a row, a drain of one node in four moved 12% too much: it
reached one run last, and that run's survivor could take none of it. Dealing them out with a stride left 2%, and taking
the emptiest node left none. And with five nodes or fewer, runs only made the pairs uneven, so they are not used.

**A slow start** came from the limit on moves. If two nodes made the first map, each could give away only an eighth of a
mean share at a time, which for 58 latecomers is 240 rounds. A node may now shed at once all that it holds over two
shares, and the same start takes 67 edits.

## The map in etcd

A whole map is 134 KiB at 60 nodes. A drain takes 29 edits, which would be 3.8 MiB of history and as
much again read by every node. Stored as changes it is 19 KiB. Removing a member moves the last member
into its place, since closing the gap would renumber nearly every chain.

## Heads

The first map balances heads, but survivors keep their order and recruits are appended, so a node that
joins or restarts heads nothing. At first the planner could only choose whether a donor gave up a head
or a tail. Moving more data for it would have broken the 1.2x bound.

Copies can change places safely once the head has stopped admitting writes and has none pending, since
all then hold the same writes. That holds up puts for two edits, so it is done 32 partitions at a time,
after all repair, and only for a difference over 15%. The busiest node's heads over the mean, after a
join, a loss, a drain and a restart:

| | 6 nodes | 60 | 600 | Edits for the restart at 6 |
|---|---|---|---|---|
| Only choosing which copy moves (commit f8acfa5) | 40.1% | 10.9% | 31.6% | 3 |
| With handover (commit 9a1f688) | 4.4% | 6.6% | 31.6% | 49 |

At 600 nodes the mean is under seven heads, so 31.6% is two too many.

## The cost of a plan

The editor plans on the thread that renews its lease. Each move ranked every partition of its donor, so growing from two nodes took 8 million rankings in one edit.
Under ThreadSanitizer that was 9 s, and each new editor lost its lease in the same plan. Handovers ranked every partition for each of 256 in the same way.

| Option | Verdict |
|---|---|
| Bound the moves in one edit | Not built. It brings back the slow start above |
| Plan on another thread | Not built. The simulator would no longer run the real controller |
| **Rank once for all the partitions that have the same holders** | Built (`2e76d10`). A donor has a few such sets, and at most one for each pair of partners |

| Longest plan, ms; one run each | Before | After |
|---|--:|--:|
| 2 nodes grow to 6 | 103 | 0.9 |
| To 60 | 129 | 2.3 |
| To 600 | 241 | 31 |
| A replacement among 6 | 13 | 2.4 |
| The first map of 600, which is unchanged | 68 | 66 |

Balance and the copies moved are the same in every row of `placement_figures`. Partners differ by the draw: a cluster grown at once from 2 to 60 has 8.9 next copies where it had 7.9, and one grown
one by one 6.2 where it had 6.5. Drawing among the sets that tie, and not among their partitions, gave 9.3 and 5.8.

## What is not solved

**Shares count partitions, not bytes.** A few very large objects can fill one node before the others.

## Wrong guesses

- I expected single moves to reach exact shares. With memories 1:1:2:4 they stop at 1025, 1024, 2048 and
  4095: the one partition that the largest node lacks is not on the node with one too many. It would
  take two moves to gain one copy in 4,096, so the test allows it.
- The rule checker first held that a restarted node never stays in a chain. One edit can make a dormant
  layer and revive it, which looks the same, and is what a node sees anyway when it skips an epoch.

## The planner, event by event

These figures are from **simulation**: `build/src/control/placement_figures` runs the real planner, with
two copies, against equal nodes that finish each step at once. Each event follows the one above it,
and members that are down still count.

| Members | Event | Fullest over mean | Most heads over mean | Next copies: mean, most | Copies moved | Least possible | Edits |
|---|---|---|---|---|---|---|---|
| 60 | first map | 0.3% | 1.1% | 2.0, 2 | 0 | 0.0 | 1 |
| 60 | restart | 0.3% | 5.5% | 2.0, 3 | 137 | 137.0 | 8 |
| 60 | loss | 0.1% | 16.7% | 3.9, 32 | 137 | 137.0 | 7 |
| 61 | replacement | 0.3% | 5.5% | 2.6, 7 | 136 | 136.5 | 16 |
| 62 | join | 0.5% | 2.8% | 2.9, 22 | 134 | 134.3 | 17 |
| 62 | drain | 0.3% | 15.7% | 4.8, 31 | 135 | 135.0 | 28 |
| 600 | first map | 2.5% | 2.5% | 2.0, 2 | 0 | 0.0 | 1 |
| 600 | loss | 2.4% | 31.6% | 2.0, 5 | 13 | 13.0 | 5 |
| 60 | grown from 2, one by one | 0.3% | 11.3% | 6.0, 17 | 136 | 136.5 | 16 |

The map that clients fetch is 126 KiB at 60 nodes and 183 KiB at 600.
