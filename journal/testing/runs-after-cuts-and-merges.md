# Runs after the fixes to cuts, merges and holders

Models made all of these runs, on one machine of 32 cores that others kept at a load of 50 to 150. So they say nothing of speed.

## `relay` on 60 nodes

Sixty nodes of 64 MiB with two copies, 99% full, at dfd07ced or just after. `bench relay` put 2,000 objects a second over TCP for 240 s. Meanwhile one node was killed and came back, all 60 were restarted in turn, and the cluster was stopped and started.

| | Puts | Reads | Wrong, failed or lost |
|---|---|---|---|
| Plain | 476,418 | 714,711 | 0 |
| With `reads=` | 495,890 | 742,811 | 0 |

The plain run's restarts took 213 s, so its `stop` came just after the load had ended.

## The recorder

Seed 7101, five nodes, at 2a93380a: 1.2 million calls and 40 faults. No take was out of order, which had failed most earlier runs.
The cluster did not become whole after the storm `crashes`, since [a machine that was lost twice counted twice](../bugs/bug-machine-lost-twice-counts-twice.md). That ended the run, and also explains an item that a load seemed to lack. Four calls were late or failed.

Two more runs were at 46871361, on eight cores each, at a load of about 30. Each caught all 98 planted lies.

| Seed | Nodes | Calls and faults | Result |
|---|---|---|---|
| 7202 | 5 | 2.0 million, 44 | Nothing wrong. Three calls were late |
| 7303 | 6, in 3 racks | 2.6 million, 48 | Four calls were late or failed. In `recover-empty`, 568 partitions were counted as lost where the run expected 454, and 199 reads and listings missed their keys |

That fault kills two machines of different racks in turn, and then erases the older copies. The log shows fresh chains being made in the 94 ms between the two deaths, while the second machine was still up in the map.
A partition that was given it has lost two machines, so its loss is allowed, and was counted. The run knew such partitions only by a chain that stays short, and these had full ones.

So the run's estimate was wrong. To prove that, a model repeated the fault on six nodes in three racks, and read the map between the deaths.

| Then | The old estimate | Given the second machine in between | Counted as lost | Of 16,000 keys |
|---|---|---|---|---|
| `recover` | 456 | 151 | 607 | All were right |
| `recover --empty` | 455 | 227 | 682 | 1,317 missed |

Those partitions' keys were still on other nodes, and went only at the operator's word. The map counts lost holders, and does not know which writes each had.
`placement` now also names those with a layer or an old copy, and the run expects exactly the partitions of which both machines were holders. In both runs those were the ones in the third column.
Seed 7303 with that fault three times over then broke no promise.

## The simulator

At 46871361, 4,000 seeds of each of nine loads gave three failures: [two takers](../bugs/bug-deposed-head-gives-out-a-lease.md), [a busy loop](../bugs/bug-closing-client-spins.md), which also ended the run of `--parts`, and [a grant that stayed held](../bugs/bug-refused-lookup-keeps-its-lost-grant.md).
After the first was fixed, 20,000 seeds of `--queues` passed. CI's 500 to 1,500 seeds would have shown only the last.

## A loss with `--copies 1` and no key lost

A drained node that is killed while etcd is away, and forgotten while it is refilled, counts one. It repeats, and does not if the map has marked that node down first.
With one copy, that node alone is enough to take writes. It could have had etcd to itself, and been told to forget the others. The voters would have seen just the same, so the count cannot go, and [the manual](../../docs/failures.md#putting-the-map-back) gives the rule.

## Leads that nobody has traced

- `simulate --seed 3629` at 03058374 finds no order for one key's calls, around two `recover`s in 1.2 s. The search does not count `reads`, so the five gets of one value are not what it objects to. Later changes gave that seed another history.
- Under overlapping faults, a tester's soaks still gave some `reads=k` objects to one reader more. The known issues allow that, but not each instance was traced.
- Restarts every few seconds seemed to withhold a queue's items for over 100 s.
- A `.verdict` key outlived a load and `weights.remove`, once in 862. The save may have fallen between the removal of a slot and of its verdict.
- Two runs of the same 1,500 seeds differed by 8 calls, once.
