# Racks

## The problem

Placement knew only machines. In 20,000 draws on a real map of 60 nodes, the loss of six lost data 68% of the time, and 99% after one such repair.

## The options

| Option | For | Against |
|---|---|---|
| Give each rack one `--host` | No code. It lost nothing in a trial | Clients find their own node by that name |
| Keep only the first map and moves apart | Small | A write to a stand-in could be in one rack alone |
| The rack replaces the machine, where there is one | One level | In a single rack, or with three copies in two, copies could share a machine |
| Two limits for each partition, one for machines and one for racks (**chosen**) | Every judgement of safety already went through one count, which now has both | Shares are split on three levels |

`Spread` has the two limits. A partition's own are tightened only when it is whole and its copies are apart, so they say what is true of every write, and not what is wished. `stat` reports from them.
They are loosened when a holder comes back with another rack's name.

Racks count only once every node names one. Otherwise the first to be named in a rolling restart would be the only second rack, and would get a copy of everything. One node with no name would then end the
protection for all, so it is refused.

## Wrong guesses

- A machine was first to have one rack, whatever its nodes said. Nodes started on one machine to try `--rack` would then be one rack. Different racks now mean different machines.
- Single moves were expected to balance racks. When one rack must hold every partition, the fullest node may have none that this rack lacks: a random history ended 3.5% uneven. A node that is at its share may now pass a copy on.

## What a lost rack costs

A stress study found that the loss of a rack copied 2.6 times what it held, and blamed the scattering of repair before the survivors are paired. That was only part of it.
Replica sets were matched between the two racks that had most members waiting, so with an even number of like racks, **all of a rack's partners were in one other rack**.
They could not pair with each other, and every two of them broke up a sound set. That rack's uplink also carried the whole repair.

Matching now prefers, among equals, the rack or machine that shares fewest sets with the first member's. `placement_figures` runs the real planner against ideal nodes, and counts the fills that end.
These are copies for each one that the rack held, on full nodes and then on half-empty ones. The planner is deterministic, and only one seed was run.

| Members | Rack | Before | After |
|--:|--:|--:|--:|
| 40 | 8 | 2.02, 2.00 | 2.03, 2.03 |
| 60 | 10 | 3.09, 2.87 | 2.04, 1.99 |
| 64 | 16 | 3.02, 3.06 | 1.99, 1.97 |
| 256 | 16 | 2.95, 2.67 | 2.15, 2.03 |
| 600 | 40 | 2.10, 2.01 | 2.08, 2.00 |

The first and last rows have an odd number of racks, which had spread the partners by chance. Half-empty clusters of 60, 64 and 256 that had grown a rack at a time gave 1.97 to 2.07, for each of three racks. Sets that exist are not matched anew, so a cluster that was founded earlier keeps its old cost.
The price is paid when two racks are lost at once, which no promise covers. Among 16 racks that used to lose two racks' data one time in 15, and otherwise nothing. It now loses about one pair's every time, which is the same on average.

**The goal of 1.2 is missed, and whole pairs cannot reach it.** Repair itself copies 1.0, and the rest is regrouping. Of 256 members, the 16 survivors hold 512 partitions, and as eight pairs they have room for 273.
Each of the other 239 needs two new copies, so the least is 751, or 1.47.

| Not built | Copies, on paper | Against |
|---|--:|---|
| Pair the survivors first, and repair each onto the other | 1.47 | Each takes 17 partitions before it can shed 15, so it holds 1.4 shares meanwhile. A nearly full node would evict a third of its objects, or leave the repair waiting for moves |
| Put off regrouping, since a new rack is likely to come | 1.0 | An eighth of the partitions stay strays at 256 members, and a third at 60. What that costs a job was not measured |

### Pairing the survivors, as far as their shares allow

A model built the part of the first idea that evicts nothing more: "Repair a lost rack's survivors onto their next partners, up to their shares", which the next commit took back.
The planner foresaw the new pairs, and gave a survivor's partitions to its next partner until that one had its new share. These are copies for each one that the rack held, and edits, on full nodes.

| Members, rack | As it is | Paired, if one edit marks the rack down | If three edits do | If each node takes an edit |
|---|--:|--:|--:|--:|
| 40, 8 | 2.03, 97 | 1.80, 66 | 2.00, 100 | 1.98, 97 |
| 60, 10 | 2.04, 157 | 1.85, 118 | 1.98, 154 | 2.01, 154 |
| 64, 16 | 1.99, 165 | 1.69, 100 | 1.94, 159 | 1.97, 163 |
| 256, 16 | 2.15, 98 | 2.09, 88 | 2.16, 95 | 2.18, 94 |

The wrong guess was that a rack goes down in one edit, as it did in the planner's tests. Among 30 real nodes, four cuts of a rack of ten took 8 to 10 edits each.
Stand-ins are chosen in those edits, before the survivors are known, and they become the lasting copies. So the gain would be about 1%. `placement_figures` now also loses a rack in several edits.

Choosing again when `--rejoin-wait` ends should recover the second column of figures. It would discard what the stand-ins have taken meanwhile, for a tenth of the bytes at 60 members and a thirtieth at 256. It was not built.

## What was checked

`src/control/racks_test.cc` loses a rack of 16 among 256 simulated members, and of 40 among 600, and ends 24 random histories with such a loss. Those run the real planner against ideal nodes.
`simulate --racks` runs real clients and stores on six to eight nodes. `cluster/loss_of_a_rack_loses_keys` has ten processes. No run has had 256 processes.

One seed of 500 failed in an early run of `simulate --racks`: a client with a timeout of 8 ms never delivered a count to a head that had been replaced. The cause was [in the simulator](../testing/two-leads-of-the-simulator.md).

## The exact rules in 0.4.0

`leasehold stat` says `Any one of them may be lost`, or `NOT SAFE` and why. `partitions_in_one_rack` has the count. The copies of a node that is down or silent are not counted on. A node that becomes ready with too few racks or copies logs a warning.
