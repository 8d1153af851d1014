# The manual and the upgrade, as a newcomer

A model that wrote none of Leasehold followed the rewritten manual in a fresh clone, on six cores of a machine with a load of about 100.

## What was run

| Trial | Result |
|---|---|
| `make demo`, `pip install git+file://`, the README's example and the tutorial | All worked. The build printed three false warnings of GCC 12, which are gone |
| The guide's overrides, composed into verl 0.10's `ppo_trainer` | They built the engine and started the backend. The cases of `tests/verl` passed |
| The guide's TransferQueue example | It lacked two imports. A bad setting made the next `tq.init()` hang |
| The manual's limits on names, prefixes and metadata, its flags and its statistics, against a cluster | All held, except that three rules for queues were not stated |
| The examples for the command line, and the runbook for a lost etcd, a removed node and two lost machines | Each did as written |
| Seventeen files of `3f245ef8`'s Python tests, with the new package | They passed, without 11 cases that send a signal just as a read returns. Such a read now returns its value and counts, and the signal comes later |
| Both kinds of TransferQueue checkpoint, made by `3f245ef8` | Both loaded whole |

## The upgrade

`3f245ef8`, built at -O0, ran six nodes of 96 MiB with segments. They were 89% to 100% full, and 52% to 64% was kept.
They held plain, kept, grouped and partly read keys, and a job with tensors, weights with deltas, a save and three queues. The queues had taken, unfinished, finished and set-aside items.

After the changelog's steps, the listing of 9,701 keys was the same, versions included, and no byte had been moved. Every value was right, each counted key had just its remaining reads, and the job's secret still worked.
The old save loaded. Placed values, `copies=1` and readers then held through a kill, a stop, two joins and a drain.

**A queue's backlog escapes its limit.** The upgrade gives half of the partitions new heads, and a limit does not count items that a move has left on other nodes.
Five queues that were full before the upgrade could be filled further after it, and were within their limits again once they had been emptied.

| Limit, MiB | 8 | 24 | 48 | 96 | 160 |
|---|--:|--:|--:|--:|--:|
| Bytes held, in limits | 1.55 | 2.34 | 1.61 | 1.33 | 1.26 |

A fix would count whole items across the nodes, as is done for parts, at a cost to every put. The excess happens once, so the changelog only warns of it.

## The hang

TransferQueue starts its controller, calls the backend, and only then gives the controller its configuration. If the backend raised, the controller stayed without one, and each later `tq.init()` in any process polled for it for ever.
The backend now closes TransferQueue before it raises. It also makes its client at that point, so that a bad `transport` or `secret_file` is not stored for later calls.
