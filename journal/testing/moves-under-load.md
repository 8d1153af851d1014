# A rig for moves under load

`python -m bench.faults.moves` runs `relay` at a fixed rate on full nodes in racks, through a join, a drain and a kill, and checks every answer.

## Why

A model stress-tested `3f245ef8` with a rig of its own, and found [removed keys that came back](../bugs/bug-remove-passes-a-fill.md) and moves that cost far too much. No check in the project had shown either.
The chaos test has few nodes and little load, and `relay` never looks at a key again after its last read.

That test had forty full nodes of 512 MiB, 60% kept, in five racks, on 4 cores of a shared VM. About 900 clients put 7,000 rollouts a second with `reads=`, of a peak near 10,500.
Calm p99 was 38 ms for put batches and 53 ms for reads. These are single runs.

| Event | Put batches over 100 ms | Slowest put, read, s | Failed keys |
|---|--:|--:|--:|
| Kill | 57 of 433 | 0.39, 1.1 | 0 |
| Pause, 4 s | 267 of 429 | 2.6, 3.0 | 0 |
| Silent, 4 s | 236 of 431 | 1.1, 1.8 | 0 |
| A link at half its load, 12 s | 1,213 of 1,292 | 22, 0.9 | 0 |
| Five restarts | 571 of 1,725 | 0.49, 1.1 | 0 |
| A rack's cut, 8 s, and its return | All | 8.0, 6.3, and then 18, 19 | 8 |
| A lost rack's repair | 3,258 of 3,269 | 39, 39 | 29 |
| Ten nodes join | 4,060 of 4,655 | 50, 62 | 33 |
| Ten are drained, at 16 MiB/s | 3,775 of 3,868 | 29, 40 | 136 `Full` |

No value had wrong bytes, and no kept key was lost. Joins collapsed at 16 MiB/s too, so the rate of repair is not the whole cause. Much of it was starved cores: with 16 for the nodes, at 26,000 a second,
no call failed, and put p99 went from 50 ms to between 777 and 1,274 in a join, and to 603 in a drain.

## Design

That rig had its own cluster code and its own load in C++. This one uses `bench/faults`' cluster, and `leasehold bench relay` for the rate and the waits. Python threads beside it remove keys, consume
`reads=1` keys and finish a queue's items, and ask for all of them again once the map stands still. It uses only what `3f245ef8` has, so it can drive that release from its own Python environment.

`relay` runs for a fixed time, and keeps a histogram for each second. A row is of the seconds that the move took, so the calm after it does not thin its p99.
It also has the slowest of those calls, and of single named puts and gets of kept keys that run beside them.

## Does it catch the bug?

| At `3f245ef8`, with `reads=` | Keys removed | Findings |
|---|--:|---|
| 8 nodes on 4 cores: a join and a drain | 63,000 | None |
| 40 nodes on 16 cores: a join | 73,000 | None |
| The same, with larger batches of removes | 396,000 | None |
| 12 nodes with `--mbit 300`: a join | 211,000 | 1 came back, 16 done twice |
| Their drain | 224,000 | 8 came back |
| The same after the fix: two joins and two drains | 875,000 | None |

The first guess was that more removes would do. What it takes is a backlog on the bulk link, which loopback seldom has. So check answers with `--mbit` too:

```sh
python -m bench.faults.moves --nodes 12 --racks 3 --mib 256 --kept 0.6 --mbit 300 --relay reads --load 0.5 --seconds 15 join drain
```

## Sixty nodes

`python -m bench.faults.moves --nodes 60 --mib 256 --seconds 40` at `f4758880`, once, with nodes and clients on 20 cores of a shared machine. It put 27,370 a second, of a peak of 39,100.
Fifteen nodes join, fifteen are drained, and one is killed and forgotten. Nothing was wrong, lost or failed, among 4.1 million removes, a million counted reads and 97,000 items beside `relay`.

| Move | Seconds | Edits | Rate, of calm | Put p99, ms | Read p99, ms | Puts left at the end |
|---|--:|--:|--:|--:|--:|--:|
| Calm, plain | | 0 | | 24 | 20 | 0 |
| Join | 23 | 195 | 99% | 2,517 | 1,527 | 0 |
| Drain | 17 | 196 | 76% | 6,778 | 394 | 0 |
| Kill | 8 | 28 | 98% | 237 | 188 | 0 |
| Calm, `reads=` | | 0 | | 121 | 562 | 0 |
| Join | 26 | 357 | 93% | 2,886 | 9,664 | 72,203 |
| Drain, with `relay` for the first 40 s | 47 | 382 | 79% | 10,335 | 7,281 | 206,537 |
| Kill | 39 | 314 | 98% | 1,325 | 5,906 | 0 |

Puts that are left were due, and had not been accepted when `relay` ended. The second kill leaves two nodes without a partner, so it probably includes their regrouping.

## With backlogs, calls still fail

The command with `--mbit 300` was then run once on those 20 cores, and once at `3f245ef8`. **It exits with 1**, since some calls of the join gave up after 10 s. The earlier runs, on 4 cores, had none that did.

| | Join: edits, put p99 | Its findings | Drain: edits, put p99 | Its findings |
|---|--:|---|--:|---|
| `3f245ef8`, at 2,123 a second | 813, 15 s | 4 failed, 12 came back | 511, 3.6 s | 22 came back |
| `f4758880`, at 2,623 a second | 1,023, 16 s | 12 failed | 747, 9.8 s | None |

Repair's least rate is 512 MiB/s, which is fourteen times such a link. The rates differ and the runs are single, so they do not show whether awaiting fills has made that worse.
[Why a move makes calls slow](../cluster/why-moves-are-slow.md) has the cause, and the runs after it was mended.
