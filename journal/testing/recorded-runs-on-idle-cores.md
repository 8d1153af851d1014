# Recorded runs on idle cores

A model that wrote none of Leasehold ran the recorder on eight cores that nothing else used, with builds at -O3. The machine's other 24 had a load of 10 to 135.
It then fixed what it found, so the runs are no independent check of those fixes.

## The runs

Each is `--faults all` with a new seed, unless its row says otherwise. A whole run records for 10 minutes. Other programs' brief commands did land on those cores, as did a profiler's samples and, from the sixth run on, the checker at idle priority.

| Seed | Options | Faults | Operations | Result |
|---|---|--:|--:|---|
| 780495 | `--one-copy` | 49 | 2,638,542 | Not whole after `lagging`, with 40 failed calls. Ten calls overran, two wake-ups were late, and a get took 0.13 s after a kill. Two releases gave false |
| 662588 | | 51 | 2,688,193 | Ten calls overran. J1 had 3 marks, J3 83 and N8 5 |
| 878665 | `--one-copy`, three faults | 3 | 210,876 | No violation. It was made to profile a slow node |
| 167066 | `--one-copy --rejoin-wait 75s` | 1 | 450,807 | Not whole after the first kill, with 32 failed calls |
| 437314 | Racks | 0 | | Stopped by hand after 11 s, to profile that |
| 818796 | As 167066, one kill | 1 | | Made to profile the return, in which the node was demoted |
| 942863 | Racks | 55 | 3,218,469 | N8 had 4 marks |
| 874805 | `--one-copy --rejoin-wait 75s`, with the first fix | 52 | Not counted | N8 had 1 mark, and a node that was starting died of SIGTERM |
| 418480 | `--one-copy`, with the same | 52 | 3,160,278 | A get took 0.103 s after a kill, where 0.1 is promised |
| 437795 | With the same | 52 | 3,264,044 | N8 had 20 marks, from the head's evictions. Nothing else |
| 664659 | Racks, with every fix | 56 | 3,547,461 | K1 had 11 marks, nine puts failed, a take overran, and a get took 0.18 s after a kill. The checker of the run before took the cores to 98% |
| 417781 | `--one-copy` and 15 faults, on later code | 15 | 1,005,783 | **Passed**, and all 126 planted lies were caught. A get took 0.098 s after a kill |

**No run with every fault has passed.** No run had wrong bytes, a revived key, a reader too many or an uncounted loss.

## Each mark and its cause

| Seen | Cause | Done |
|---|---|---|
| Not whole, and removals failed | [A returning node was taken for slow](../bugs/bug-restarted-node-is-taken-out-as-slow.md) | Fixed |
| N8, 21 misses | [A job's share lost to full nodes](../bugs/bug-job-loses-values-beside-full-nodes.md) | Fixed |
| N8, nine misses | A later copy was at the job's share, through a stray partition or a join, and its head was not | Still open, and in the manual. The checker now allows just that |
| Gets of 0.1 s and more, 2 to 3 s after a late kill | The repair begins then, on cores that are 90% busy. See the last two sections | Two costs are cut |
| 19 overruns. Those that were looked at were on event loops, and ended together | [A count held the event loop](../replication/a-get-waits-for-its-count.md) for 12 to 18 s, in `split-three` and `crashes`. That was inferred then, and a canary now measures it | Still open, and in the manual. The checker deducts that time |
| A get with a `timeout` of 1.5 s took 4.8 | Its count waited behind a slow link. The manual gives that at least 10 s | The checker was wrong |
| Two false releases | One value's only copy was given up. The other reader was cut off until its lease had ended and the value was evicted | The checker was wrong |
| J3 | Three puts of 4 MiB and a publish were in flight to a node with 11 MiB of room. The checker allowed for two puts | The checker was wrong, and the guarantee did not name values that are being written |
| J1 | The node was down for 0.4 s, between two looks at the map, and did not have those values | The checker now reads absences from the logs |
| SIGTERM gave no exit code of 0 | The node was opening its segment, which a signal ends at once by design | The manual says so, and the checker allows it until the node's first map |
| K1 in 664659 | `stutter` left a node demoted, and two faults later it was left out for 40 s, at a wait of 40 ms. Its partner's evictions of plain values were then the only ones. Ten of the 11 were traced | The checker allows that during a fault, as it did for a victim |
| Eight failed puts and a late take in 664659 | The node on the slow link was never held back. That is probably since the demoted one had the only place for that | Open |
| One put of a full job failed after 10 s in `lagging` | It began just before its copy was left out, and "could not be confirmed on enough copies" | Not traced |
| Two late wake-ups | Both were on event loops, just after a repair, while the median put took 60 ms | Not traced further |

The five `WRONG` marks of an earlier review were J3's too, beside a 4 MiB put and a refill. Their record is gone, so the same cause is likely and not proved.

## What the recorder now asks

| Before | Now |
|---|---|
| A value with one copy could be lost in any fault that wiped any node, or that took `--rejoin-wait` to heal | Its own node must be wiped, or be down for that long, or be down beside a wipe. A slow node never loses any |
| Any counted loss excused an owner | Each fault's count is checked too |
| A call on such a value could fail in any way, in any storm | It needs the documented reason or a whole `timeout`, and a blow to its partition |
| An item need not come if any node was down | It must come once all are back |
| A counted get had a second `timeout` in any fault | Only in one of its own key or caller |
| Five nodes refused three of their four drains for room, and the record did not say so | `grow-and-drain` adds a node first, so that an old one can be drained, wiped and joined again under load |

Of the manual's promises, it still does not judge those in the last table of [its README](../../tests/recorder/README.md#what-it-does-not-judge).

## What a survey cost

The load kept the eight cores 85% busy, and a get of a stored key took 2 to 5 ms at the median. A third of the nodes' time went to `FindVacant`, which every listing and `remove_prefix` sends.
It checked the seals of about 2,500 keys, one cache miss after another, and took all 16 locks of the queues once for each partition.
It now fetches each bucket's keys together, and asks the queues once for each shard.
`Table::intact` fell from about 22% of the control threads' time to 16%. The cores stayed as busy, since most of the load is a closed loop.

## What idle queues cost

A node remembers an empty queue for 10 minutes, and the owners make a new one for each turn. Five minutes into a run, every tick walked them all three times, and every new map twice or more, under all the queues' locks.
During a repair, the timers and membership of four nodes took 2.2 of the eight cores, and the largest entry in their profile was that walk.
A queue that has been idle and untouched for 3 s is now looked at once a second. Its gain by itself was not measured, and the one whole run since then had the slowest get of all, on fuller cores.

| Option | Why not |
|---|---|
| Forget a queue sooner, or with its prefix | Its counts would go with it |
| Tick the queues less often | Takers' waits and offers depend on it |
