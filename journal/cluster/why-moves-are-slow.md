# Why a move makes calls slow

**Open.** A join or a drain under load makes put p99 12 to 40 times worse, and takes 100 to 400 edits of the map. A model looked for the cause with [the rig for moves](../testing/moves-under-load.md). Nothing was changed.

All runs are single ones: three nodes join twelve of 256 MiB, under 3,000 puts a second with `reads=`. Nodes, etcd and clients shared 4 cores of a busy machine, in a build at `-O1`.
So take the ratios, and not the times. The counts come from a line that the editor logged for each edit, which was not kept.

## It is not the bytes, and not the handovers alone

| Trial | Seconds | Edits | Handovers | New terms | Some handover is open | Put p99, ms: calm, move | Read p99, ms: calm, move |
|---|--:|--:|--:|--:|--:|--:|--:|
| As it is | 12 | 152 | 2,489 | 9,524 | 42% of the time | 27, 960 | 21, 1,460 |
| `--repair-rate 16MiB` | 10 | 115 | 1,986 | 7,542 | 58% | 43, 872 | 33, 1,552 |
| No handover to put the donor last | 5 | 53 | 498 | 5,673 | 9% | 52, 864 | 54, 1,804 |
| Both | 10 | 104 | 478 | 5,910 | 3% | 36, 734 | 29, 2,517 |
| A handover's edits are spaced as others are | 10 | 125 | 2,276 | 8,809 | 43% | 38, 1,116 | 27, 2,567 |

The first guess was the rate of repair, and the second was handovers, which refuse writes. Neither trial mends p99. What all five share is 10 to 13 edits a second.

## Each edit costs every node a pass over the whole map

| Cores in use, by `perf` | Calm | In the join |
|---|--:|--:|
| The nodes' `membership` threads, which adopt maps | 0.06 | **0.77** |
| etcd | 0.21 | **0.49** |
| Their `timers` threads, which send fills | 0.05 | 0.13 |
| Their `control` threads, which serve calls and take fills | 0.96 | 0.81 |
| Readers and writers | 0.66 | 0.43 |

So edits took a whole core, and sending the data under a tenth. That is about 5 ms of each node for each edit, the editor's planning included. The profile's leading functions of ours are `Replica::assume`, the copying of `Partition`, `role_in` and `PublishedMap`.
An edit changes about 60 of the 4,096 partitions. But a node copies and publishes the whole map, and works out anew its role in each partition that it holds, with each shard locked in turn. Clients are woken to fetch it too.

Of 405 calls that took over 0.3 s in a join and a drain, the median took 0.37 s and the slowest 1.2 s. 69% of their time went in requests, and 21% in pauses between retries. Their last setbacks:

| Setback | Calls |
|---|--:|
| The client's map was old: wrong node, or wrong term | 190 |
| `Busy`, as in a handover | 86 |
| A write or a fill of the key was in flight | 48 |
| None | 81 |

A batch of 64 meets a changed partition in most edits, and then needs the map and another round. On cores that the edits have filled, each round is slow. Callers that block then queue, which turns 0.4 s into a p99 of 1 to 3 s.
On machines of their own, the 5 ms would not starve other nodes, but the rounds would remain. That was not measured.

## Why there are so many edits

- A move is up to five edits of its partition: add the joiner, begin and end a handover, mark the joiner in sync, and drop the donor. Putting heads in order adds more.
- Nothing batches them. A member may have an eighth of its share in flight, and each fill that ends is reported at once, so every edit ends a few moves and starts a few more. Edits are 2 ms apart for each member, and not at all while a handover is open.
- 14 to 28% of handovers ended with the chain as it was. One is called off if a write is in flight for 0.5 s, and is tried again 0.2 s later. Under `--mbit 300`, put p99 was 4.5 s.
- In those 0.2 s the tail fills the joiner, though only the donor's fill counts.

## What to try, in order

1. Make an edit cost what changed: share unchanged partitions between maps, and adopt only those whose entry or members differ.
2. Move in rounds, with one or two edits a second. The donor's place can be prepared in the edit that ends the last round.
3. Let the donor fill the joiner from its own place, or send the values that only it has. Without that handover, the join took a third of the edits and under half of the time.
4. Answer a request of an old term wherever the chain has the same head. `carry_forward` does so only for first attempts at writes.
5. Only then pace the bytes by clients' waits. With a capped link they do matter.
