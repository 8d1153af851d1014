# Freeing objects one at a time

These lists [were removed](sweeps.md#removed), with the sweeps that they served.

## The problem

An object with `reads` is freed at its last release, alone and in a shuffled order. That free walked both of the arena's trees
under the shard's lock, and so did the put that took the hole. On 8 cores it was 3.1 of the 7.5 µs that the node's own code spent
on each object, against 4.5 µs in all for plain puts, which [evict and refill whole blocks](sweeps.md#refilling-a-block).

Waiting for a block to come free does not work here. Objects whose reader never released stay until they are evicted, so the
node fills up with them, and only its slack of 1/64 is free. A hole is wanted again within milliseconds.

## Options

| Option | Verdict |
|---|---|
| Trees, with exact best fit | The start, `c2af452`. It keeps the most values whole on a small or lightly loaded node |
| The same, with frees batched outside the shard's lock | Dropped on paper. A walk of a tree cannot be prefetched, the put's walk remains, and a reply must not leave before its bytes are free |
| Pass freed holes straight to the putting threads | Dropped on paper. Nothing would join them, so they only shrink |
| Size bins with boundary tags | Dropped on paper. Each object needs three visits to scattered lines, where lists need about two |
| **A list of holes for each block, which pockets take in bulk** | Built, in `14918e1`, `33f4f6c` and `909f231` |

A free appends to the list of its 2 MiB block, whose lines the release has prefetched. A pocket that has no hole for a value takes the
larger holes of up to eight blocks, each the roomiest of the next 64. It cuts by best fit from all that it holds, and gives scraps back
after 16 such takes. The count of free bytes covers the lists, so no put is refused for want of looking there.

## Results

`relay` in a closed loop on 8 cores of a Zen 5 VM, with 4 writers, 5 readers, a TTL of 12 s, and 14 s of warm-up. Old and new ran in
turn. Builds and tests shared those cores, so the rates say little. "Store" is the time in `src/store` and its trees, from a profile.

| Load | Code | Node CPU for each operation, µs | Store for each object, µs | Thousand puts/s |
|---|---|---|---|---|
| `reads=`, 16 GiB | `c2af452` | 4.63, 4.89, 4.37 | 5.2, 8.7, 4.8 | 370, 193, 416 |
| | `909f231` | 3.02, 3.20, 3.28 | 2.2, 2.1, 2.4 | 355, 427, 220 |
| Again | `c2af452` | 4.21, 4.82, 5.65 | 6.6, 5.9, 7.0 | 290, 324, 277 |
| | `ef07ea3` | 3.36, 2.93, 3.14 | 2.1, 1.9, 2.0 | 391, 442, 401 |
| Plain, 16 GiB | `c2af452` | 2.77, 2.78, 2.94 | 2.6, 1.7, 2.1 | 371, 575, 405 |
| | `909f231` | 2.48, 2.65, 2.33 | 1.4, 1.8, 2.0 | 540, 431, 426 |
| Again | `c2af452` | 2.94, 2.86, 2.52 | 2.3, 2.3, 1.9 | 423, 427, 521 |
| | `ef07ea3` | 2.92, 2.64, 2.68 | 1.9, 2.1, 1.8 | 342, 372, 470 |
| Again, new first | `c2af452` | 2.71, 2.91, 2.94 | | 477, 472, 406 |
| | `ef07ea3` | 2.65, 2.62, 2.88 | | 455, 447, 430 |
| Plain 2 KiB values, 4 GiB | `c2af452` | 2.79, 3.49, 2.65 | 4.3, 4.8, 3.5 | 599, 525, 715 |
| | `909f231` | 2.40, 1.83, 1.64 | 2.3, 1.9, 1.6 | 713, 790, 933 |

The new code also has the other changes of that day, such as those to TCP. They were not measured apart.

By the medians, `reads=` costs the node 20% more than plain puts, where it cost 65% more. Its store time is near theirs. Each verified
release is also a write through the chain, which finds the key again. The change for plain rollouts is within the noise.

Plain rollouts at this size are at [the cliff](sweeps.md#refilling-a-block). Two of the nine new runs lost 106 and 524 reads, and
none of the old ones did. In two earlier turns the old code lost 3 and 63, and a draft of the new 191 and 0. In simulation the cliff has not moved: neither loses any at 145,000
puts/s on 4 GiB, and at 165,000 the old loses 6,166 and the new 5,019.

## What it costs

A pocket chooses among a few hundred holes, where the trees chose among all. These are from a scratch simulation of the store alone,
with one seed. Each cell has the old figure and then the new.

| Load | Memory used | Extents for each value | Values in pieces |
|---|---|---|---|
| `reads=`, 8 GiB, 200,000/s, after 100 s | 98.1%, 98.0% | 1.50, 1.28 | 9.5%, 4.2% |
| `reads=`, 1 GiB, 20,000/s, after 60 s | 97.2%, 97.1% | 1.08, 1.61 | **2.3%, 9.9%** |
| Plain, 8 GiB, 200,000/s, after 100 s | 99.5%, 99.4% | 1.10, 1.02 | 3.9%, 0.8% |
| Plain, 4 GiB, 165,000/s, too much for the node | 98.5%, 98.5% | 1.25, 1.89 | **6.3%, 20%** |
| Plain at a tenth the size, 4 GiB, 400,000/s | 98.2%, 98.4% | 1.09, 1.02 | 2.1%, 1.0% |

The lists take 193 bytes for each block, and 8 for each hole. A shard may keep 2,048 unused records of each size, where it kept 32.

The other workloads did not move beyond their noise. The first `sweep` is slower in both of its runs, and the second is not.

| Workload | `c2af452` | New |
|---|---|---|
| `drift`: lowest share used; share at refusal | 0.977, 0.970; 0.994, 0.988 | 0.970, 0.977; 0.986, 0.998 |
| `hot` on 2 GiB: hit ratio; share used | 0.936, 0.937; 0.984, 0.984 | 0.935, 0.938; 0.982, 0.981 |
| `sweep` on 1 GiB: node CPU, µs; put p99, ms | 3.4, 3.0; 1.3, 1.4 | 3.6, 3.6; 2.3, 1.7 |
| `sweep` on 4 GiB: the same | 2.2, 3.0, 3.0; 1.6, 1.5, 1.4 | 2.2, 2.7, 2.3; 1.3, 1.7, 1.5 |
| `squeeze` with one holder, on a node too small for lists: p99, µs | 367, 356 | 342, 533 |
| `census`: bytes of metadata at 15 million; slowest batch, ms | 87.3, 87.3; 1.7, 2.8 | 87.3, 87.3; 37, 4.2 |

## Small objects

A block remembers only its last 255 objects, so those of a few KiB were evicted one at a time, each after a sweep that found nothing.
That was about 2 of the 5 µs that each cost. Longer memories would take 6 bytes for every object. With cheap frees there is no need for
victims to be neighbours, so a queue whose objects average 8 KiB or less now gives up the fronts of four shards together. At 16 KiB
that was worse than sweeping by block: 98.3% of memory used against 99.7%, and 3.8% of values in pieces against 0.2%.

## Wrong guesses

The counts are for each put, in the simulation, on 4 GiB.

- "A block will bring ten holes." It brings three or four that get used. With the slack doubled it was 0.24 blocks against 0.34,
  which is not worth 1.6% of memory. So blocks are taken eight at a time, and their dust stays behind.
- "The roomiest of more blocks is better." The best of 256 took 0.32 blocks, and the best of 64 took 0.22. Counting only newly freed bytes did not help.
- "A large value should get the best holes." Taking them from eight blocks at once left the pockets only scraps: 0.80 blocks
  against 0.33, and 1.38 extents against 1.21.
- "Lists need no help as the node ages." After 100 s they took 1.0 blocks and gave 1.9 extents. Objects with `reads` had pushed
  the leaked ones out of each block's memory, so those were never swept together. They are no longer noted until their lease expires: 0.5 and 1.36.
- "Large values need only look at nearly empty blocks." A node of plain puts then stood at 98.6%, with the rest in holes of 64 to 512 KiB.
- "When sweeps find too little, use scraps." With values of 11 KiB the slack then never built up, and some had 2,500 pieces.
- "The trees that are left in the profile are the arena's." Four fifths were those of the records' heap. The number of objects swings by thousands
  in each shard, and its cache held 32 records, and then 256. A limit on its total bytes failed too, as records of a size that was no longer used filled it.
- The first count of free bytes gathered each thread's share once and then gave up. A test with four threads showed it refusing
  bytes that had been free throughout.

## Review

A model that had not written the change reviewed it, and found two faults.

| Fault | `c2af452` | Before | After |
|---|---|---|---|
| A search of the lists covered 2 GiB. Objects evicted for one put of 4 KiB, on a full 400 GiB store with 200 evictable | 1 | 24 | 1 |
| The same, just after such an object was removed | 0 | 23 | 0 |
| The heap grew while its cache held records of sizes no longer used. MiB of metadata on 1 GiB, once keys had grown from 8 to 236 bytes | 34 | 493 | 28 |

A small put now looks first at its victim's block, and a pocket's last tries search every block, which took up to 0.3 ms on 400 GiB.
Before the heap grows, the fullest size is freed if the cache holds over a quarter as much as is in use.

**The lost reads are real, and few.** Within about 10% of the cliff, objects go up to 6% younger, and the cliff comes perhaps 1% sooner.
More values are in pieces there, which probably mixes the ages in a block. That was not proved. [The sweep's rules](sweeps.md#moving-the-cliff) later mended it.

| Load | `c2af452` | New |
|---|---|---|
| Simulated, 16 GiB, 450,000/s: age at eviction in ms, least and median | 780, 1,166 | 778, 1,169 |
| Simulated, 4 GiB, 125,000/s: the same | 505, 674 | 504, 647 |
| The same at 127,000/s: lost reads, for each seed | 0, 0 | 169, 0 |
| At 129,000/s | 5,788, 33,061, 9,296 | 17,051, 28,811, 18,431 |
| `relay` on a 2 GiB node with a TTL of 4 s, at 76,000, 84,000 and 90,000/s: lost reads in nine runs | 0 | 0 |
| At 97,000/s, of about 570,000 | 1,243, 4,924, 6,531 | 2,182, 6,167, 7,381 |

The tests missed 9 of 25 planted bugs, and then one: taking the pocket's lock out of `sweep_by_age`. That lock only covered the
moment in which an evicted object is neither evictable nor free, which a single eviction leaves open too, so it is gone.

## Mending

| Fault | Cause | Change |
|---|---|---|
| `allocate` would spin for ever on a miscounted byte | Threads held free bytes between the lists and the trees, so it had to wait for them | A hole stays on its locked list until it has moved. 100,000 empty searches in a row stop the node |
| Removing 16-byte values held a shard's lock for long | A list was sorted each time that it doubled | At most 1,024 holes are sorted. The longest of 400,000 removals took 2.2 to 2.5 ms, and takes 0.11 to 0.18; at `c2af452` it was 0.06 |
| `metadata_bytes` missed the lists' vectors | | It counts their capacity |
| One test took 434 s under the thread sanitizer, and 295 of the address sanitizer's run | It took 32,768 snapshots, and each walked up to 52,000 timers that the test never let expire | Tests read plain counters directly: 2.6 s and 0.4 s |

There is now one way to promote listed holes. It starts at the caller's last victim, which replaced both a shared hand and a special
case for that victim's block. A roomier block among the next 64 may now be tried in its place. A pocket searches the whole arena once, where it did so twice.
Four further cuts were tried in the simulation, and undone:

| Cut | Load | With the rule, and without |
|---|---|---|
| Promote all but a block's dust, and not only its longest holes | `reads=`, 4 GiB | 1.26 and 1.43 extents for each value |
| Let a pocket take any nearby block, however little it lists | Plain at a tenth the size | 1.02 and 1.44 |
| Promote two blocks for each round of pieces | Half with `reads=` | 1.69 and 1.80 |
| Take pieces from any block, and not first from those that list 32 KiB | `reads=`, 1 and 8 GiB | At most 350 and 1,450 extents in one value |

`relay` ran as above, on shared cores, with `7d1b70d` and the new code in turn. The new code has the new rules for sweeps.

| Load | Node CPU for each operation, µs: old; new | Thousand puts/s: old; new |
|---|---|---|
| Plain | 2.77, 2.61, 2.60; 2.63, 2.71, 2.76 | 461, 467, 480; 485, 438, 430 |
| `reads=` | 3.19, 2.96, 2.74; 2.87, 2.87, 2.91 | 420, 479, 446; 460, 490, 443 |
| Plain, before the rule of seven eighths, on a busy machine | 2.58, 2.66, 2.75; 2.51, 2.95, 2.77 | 502, 554, 477; 469, 439, 378 |
| The same, on a quieter one | 2.51, 2.61, 2.71, 2.69; 2.37, 2.41, 2.72, 2.70 | 508, 493, 493, 490; 569, 510, 442, 461 |
