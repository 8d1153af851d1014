# Placement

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
- **New copies are drawn by lot**, weighted by how far each node is below its share. Always taking the
  emptiest node balances as well, but it walks the nodes in order and so pairs them off, which would
  leave one peer to do all of a repair. With lots, a node at 60 has over 45 partners (a test holds it).
  The price is that any two machines lost together very likely share a partition or two, where fixed
  pairs would rarely lose anything but would then lose 3% of all keys.
- **A move** goes from the fullest node to the emptiest, only if they differ by more than one copy. Each
  lowers the sum of squared excesses, so there is no oscillation.
- **The copy that will leave is marked in the map** when the move starts. A new editor can then count
  what each node is going to hold without remembering anything.
- **A restarted node is readmitted in the edit that drops it**, before recruiting. It is then the only
  node below its share, and gets its own partitions back: 138 copies move, not twice that.
- **Repair has no limit in flight**, because a short chain takes no writes. Moves for balance have one.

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

## What is not solved

**Shares count partitions, not bytes.** A few very large objects can fill one node before the others.

## Wrong guesses

- I expected single moves to reach exact shares. With memories 1:1:2:4 they stop at 1025, 1024, 2048 and
  4095: the one partition that the largest node lacks is not on the node with one too many. It would
  take two moves to gain one copy in 4,096, so the test allows it.
- The rule checker first held that a restarted node never stays in a chain. One edit can make a dormant
  layer and revive it, which looks the same, and is what a node sees anyway when it skips an epoch.
