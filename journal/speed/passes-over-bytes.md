# Passes over a value's bytes, and the store's share

**No change to how bytes move gained anything that could be measured, so none was kept.** The goals were twice memcached's bytes for each CPU second with large rollouts, and 1.7 times its rate with groups.
Two changes to the store took a tenth off its share of the profile.

All figures are from four Zen 5 cores of a machine whose other cores were compiling and testing. The same load cost from 6.9 to 13.9 ms a rollout as they did so. Only comparisons within one run mean much.

## The roofline of large rollouts

`build/bench/roofline_bytes` sends values of 6 MiB down bare sockets, with the product's checksums and the benchmark's comparison. It has one stream for each hop, so its caches are warmer than a job's can be.

| CPU ms for each GB put, with two copies and 1.5 reads | Three turns |
|---|---|
| Sends by reference; nodes receive 256 KiB and stream it to memory | 1,383; 1,214; 1,442 |
| With the product's `Splicer` | 1,040; 1,317; 1,397 |
| Sends copy | 1,452; 1,845; 1,780 |
| The head keeps the value in its cache | 974; 1,332; 1,457 |
| Nodes receive straight into the value's room | 1,238; 1,613; 1,352 |
| Receives of 64 KiB | 1,667; 1,568; 1,372 |
| Receives of 1 MiB | 1,178; 1,098; 1,333 |
| Pieces of 256 KiB | 1,425; 1,507; 1,362 |
| Receivers wake only for 256 KiB | 1,285; 1,529; 1,392 |
| The product on six nodes, once, just afterwards | 2,150 |

So the product is at about 1.6 times this floor. Its largest costs are the passes that the floor has too: the nodes' receive, the reader's comparison and receive, the clients' checksums, and the copy into the room.
Colder caches may explain the gap, but that was not shown.

**The 349 messages for each rollout are mostly TCP segments.** A mean rollout of 5.9 MB crosses 3.5 times, which is 315 segments of 64 KiB.

## Trials in the product

As in [the trials of sending](sending.md#comparing-within-one-run), settings changed every 100 ms during one run. The commit is "Try other sizes and copies for large values, within one run".
Figures are changes in CPU time for each byte sent, against each round's median. Standard errors were 1.1% to 1.9%, and 0.6% to 0.9% in the second run of groups.

| Variant | Large rollouts | Groups of 64 | Groups, again |
|---|--:|--:|--:|
| No change, twice | +1.2%, -2.6% | 0.0%, -0.3% | -0.1%, -0.9% |
| Sends copy | +19.2% | +1.8% | +2.7% |
| The head keeps every value in its cache | +2.7% | +0.1% | |
| Nodes receive 512 KiB | +1.7% | -3.3% | -1.0% |
| Nodes receive 1 MiB | -0.6% | -2.7% | |
| Readers receive 2 MiB | -1.1% | -1.7% | |
| Writers queue 2 MiB | -0.9% | -0.6% | |
| A large read uses one stream | -1.0% | +0.2% | |
| Pieces of 4 MiB | +0.1% | +2.1% | |
| No non-temporal prefetch in the copy | -0.8% | 0.0% | |
| The pipe stays wide | -1.5% | +0.5% | |
| Refer only to as many pages as the socket has room for | -0.4% | -5.4% | -1.2%, -0.8% |

The last was the best of eleven, and was built ("Refer only to the pages that a socket has room for"). The repeat did not confirm it, so it was reverted.
In whole runs, small socket buffers, which were meant to keep bytes in the cache, cost 14.9 to 17.2 ms a rollout against 9.8 to 13.7.

## The store

On 30 nodes with independent keys, the store's own functions take 7.4% of all samples. That leaves out what is inlined in their callers, and locks. So a flat store is unlikely to give the product the 15% to 30% that it gave the model.
The largest is `Shard::find`, at 1.5%. About half of that waits at the prefetches of slot and record, which suggests page walks: a small node's tables are on small pages. No hardware counters were read.

| Change | Share of samples before | After |
|---|--:|--:|
| `FreeSpace` keeps its largest hole, which each change used to fetch from two cold lines | 1.18% | 0.76% |
| A lease takes over its shard's last timer if that is empty, and touches no tree (`Places`) | 0.70% | 0.39% |
| The whole store | 7.4% | 6.7% |

That is one profile of each build. It is too little to show in CPU time for each object.

## Wrong guesses

- "Receiving straight into the room saves a pass, so it must gain." The floor's three turns showed no gain.
- "Larger receives won all three turns of the floor, so they will gain in the product."
