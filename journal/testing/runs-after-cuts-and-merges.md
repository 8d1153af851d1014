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

## Leads that nobody has traced

- `simulate --seed 3629` at 03058374 finds no order for one key's calls, around two `recover`s in 1.2 s. The search does not count `reads`, so the five gets of one value are not what it objects to. Later changes gave that seed another history.
- Under overlapping faults, a tester's soaks still gave some `reads=k` objects to one reader more. The known issues allow that, but not each instance was traced.
- Restarts every few seconds seemed to withhold a queue's items for over 100 s.
- A `.verdict` key outlived a load and `weights.remove`, once in 862. The save may have fallen between the removal of a slot and of its verdict.
- With `--copies 1`, a drained node that was killed and forgotten while etcd was refilled once counted a false loss.
- Two runs of the same 1,500 seeds differed by 8 calls, once.
