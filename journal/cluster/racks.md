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

## What was checked

`src/control/racks_test.cc` loses a rack of 16 among 256 simulated members, and of 40 among 600, and ends 24 random histories with such a loss. Those run the real planner against ideal nodes.
`simulate --racks` runs real clients and stores on six to eight nodes. `cluster/loss_of_a_rack_loses_keys` has ten processes. No run has had 256 processes.

One seed of 500 failed in an early run of `simulate --racks`: a client with a timeout of 8 ms never delivered a count to a head that had been replaced. The cause was [in the simulator](../testing/two-leads-of-the-simulator.md).
