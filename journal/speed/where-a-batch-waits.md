# Where a batch of puts waits

## The problem

`relay` on 60 nodes [sustained 0.8 of memcached's rate](the-new-path-timed.md), and the limit was a put p99 of 10 ms. **Nothing here closed that gap.**

The guess was that the slowest batches are those with a value of 2 or 3 MB. So each writer logged its batches at 85,000 puts a second, on an idle machine of 32 Zen 3 cores.
The log, the variants and the script are the reverted commit "Try five changes to how puts travel, and log each batch's time". Times leave out a batch's wait for its writer's last one.

| Means over | Time, ms | Largest value, KiB | The writer runs, ms | It waits for a core, ms |
|---|---|---|---|---|
| The middle fifth of batches | 5.3, 3.8, 3.8 | 565, 530, 530 | 1.9, 1.7, 1.7 | 1.2, 0.9, 0.9 |
| Those from the 98th percentile to the 99.8th | 12.1, 8.1, 7.5 | 816, 873, 931 | 2.4, 2.0, 2.1 | 3.7, 2.6, 2.3 |
| memcached, in the first turn only: the middle | 4.1 | 521 | 2.6 | 0.7 |
| The same, the slowest | 9.9 | 955 | 3.4 | 2.3 |

The host kept back CPU time in the first turn. **The guess was wrong.** Batches with no value over 512 KiB had a p99 of 11.1, 8.0 and 7.1 ms.
Three quarters of the cores are busy, and a slow batch is mostly one that met a crowd. Less CPU time for each object would help most, and two thirds of the messages are for reads.

## Each change alone

The same three turns. Nothing was wrong, failed or lost.

| Change | Closed loop, thousands a second | Put p50 at 85,000, ms | p99 | Nodes' µs |
|---|---|---|---|---|
| None | 102, 114, 115 | 5.9, 4.1, 4.0 | 15.9, 10.6, 9.6 | 173, 182, 179 |
| A writer queues 4 MiB for a node, not 512 KiB | 107, 115, 119 | 4.4, 3.8, 3.9 | 13.6, 9.1, 9.4 | 177, 180, 182 |
| Values over 256 KiB take the link for large ones | 102, 117, 115 | 5.6, 4.0, 3.9 | 16.1, 9.5, 8.8 | 172, 182, 185 |
| The last copy's acknowledgements wait up to 8 ms | 108, 116, 115 | 4.0, 3.9, 4.1 | 9.7, 10.0, 12.5 | 172, 172, 176 |
| Delayed TCP acknowledgements, and no probe of idle connections | 107, 119, 116 | 4.8, 3.9, 3.9 | 12.5, 9.5, 10.2 | 176, 182, 185 |
| All of them | 108, 119, 118 | 3.8, 3.7, 3.6 | 9.3, 8.8, 11.9 | 175, 177, 178 |

No single row is clear of the noise. Late acknowledgements [weaken a promise](the-last-copy-answers.md#what-it-costs), and without the probe a put to a restarted node would be in doubt. Neither is kept.
The first two changes are kept, with 2 MiB in place of 4, so that a lone large value leaves sooner.

## The queue's own work

A profile of `bench queue` on 20 nodes had three costs that keyed puts lack: reading items' keys (2.3% of the busy samples), the backlog's trees (2.6%), and telling heads from tails on every call (0.5%).
The last is now done once for a map, and was not timed alone. For the others, three clusters of six nodes ran at once on five Zen 5 cores, each at 5,000 items a second, with a fresh seed for each round.

| Build | Nodes' µs for an item | Verdict |
|---|---|---|
| Both changes | 86, 85, 91, 89, 84 | |
| With the old reading of keys, which had a call and a branch for each digit | 87, 88, 95, 93, 89 | The new one gains 4%, and is kept |
| With items in a tree, not a hash table | 89, 80, 85, 92, 91 | No gain. "Find a queue's items by hash" is reverted |

## All together

"Before" is "Name log_slow in the C++ page". "After" still had the hash table. The builds and memcached took three turns on 32 Zen 3 cores. Closed loops lasted 4 s, and the fixed rate 8 s.
The host kept back the most time in the first turn of "Before" and the second of the others. Nothing was wrong, failed or lost. CPU µs for an object are in brackets.

| | Before | After | memcached |
|---|---|---|---|
| Independent keys, thousands a second | 100, 109, 109 (268, 251, 250) | 110, 104, 114 (244, 261, 240) | 138, 137, 139 (185, 190, 188) |
| Put p50 at 85,000, ms | 4.8, 4.1, 4.0 (283, 287, 283) | 3.8, 4.2, 4.0 (278, 281, 278) | 3.4, 3.6, 3.4 (180, 189, 183) |
| p99 | 12.0, 12.2, 9.7 | 9.4, 12.5, 11.2 | 8.2, 10.8, 8.2 |
| Groups of 64 | 194, 199, 208 (125, 124, 120) | 210, 205, 209 (119, 122, 120) | 177, 181, 175 (133, 129, 138) |
| The queue. For memcached, groups that are read at once | 162, 163, 172 (135, 135, 135) | 169, 170, 170 (125, 129, 124) | 196, 205, 187 (120, 113, 127) |

A queue's item takes 7% less CPU time, and an object at the fixed rate 2% less. Every other difference is within the noise.

With groups, copies, checksums and the benchmark's comparison are the five largest entries of the profile, and no other function of ours has 1%. Nothing was tried there.
