# The allocator: one range for each object, or extents

## The problem

Nodes run full, objects range from 16 bytes to gigabytes, and a leased object cannot move, so nothing
can be compacted. Each point of memory lost to fragmentation is 4 GB of a 400 GB node.

## Method

All figures are **simulated**: the real store runs on memory whose slots and records exist and whose
values do not (`src/store/simulation_test.cc`). A 4 GiB store is filled, then turned over 20 times with
rollout sizes, or 28 times as sizes drift from 4 KiB to 64 MiB and back. One object in a hundred stays
leased for two turns. The rest are read once, a random while later, which shuffles the order of
eviction. Last, kept objects (rollouts, or about 1 MiB for drift) are put until one is refused. One seed.

```
build/src/store/store_test --gtest_also_run_disabled_tests --gtest_filter='AllocatorStudy.*'
```

Every option is the store at commit 5cc6990, with best fit, and differs only in `src/store/evictor.cc`:

| Option | What a put does when no one hole fits | Change |
|---|---|---|
| Contiguous | Evicts until one does | Always `Fit::kWhole`, and no batch of evictions for dust |
| Greedy extents | Takes pieces at once | `kExtraVictims = 0` |
| Little slack, as in 7732592 | First evicts up to 8 more, while under 0.5% is free | `kExtraVictims = 8`, `kSlackShare = 200` |
| **More slack**, since 0a9999f | First evicts up to 32 more, while under 1.6% is free | None |

## Results

[Sweeps](sweeps.md) later raised use to 99.8% with 1.08 extents, and were then removed.

Use is payload over memory. Metadata is slots, records and index at their high-water mark, over the
objects at the end, less the key.

| Rollout sizes | Mean use | Least | At first refusal | Evicted per byte put | Extents, mean (most) | Metadata | Time a put |
|---|---|---|---|---|---|---|---|
| Contiguous | 68.7% | 12.0% | 78.7% | 1.014 | 1 (1) | 147 B | 8.9 µs |
| Greedy extents | 99.95% | 99.8% | 99.97% | 1.000 | 10.5 (4,054) | 273 B | 12.3 µs |
| Little slack | 99.5% | 99.4% | 99.97% | 1.000 | 3.5 (8,615) | 146 B | 12.3 µs |
| **More slack** | 98.5% | 98.3% | 99.97% | 1.001 | 1.29 (989) | 109 B | 9.8 µs |

| Drift | Mean use | Least | At first refusal | Evicted per byte put | Extents, mean (most) | Metadata | Time a put |
|---|---|---|---|---|---|---|---|
| Contiguous | 88.7% | 72.7% | 22.8% | 1.002 | 1 (1) | 131 B | 9.9 µs |
| Greedy extents | 99.9% | 98.5% | 100% | 1.000 | 19.1 (123,129) | 188 B | 15.9 µs |
| Little slack | 99.4% | 98.0% | 100% | 1.000 | 8.4 (15,234) | 152 B | 13.2 µs |
| **More slack** | 98.3% | 96.8% | 99.99% | 1.001 | 4.7 (6,780) | 139 B | 10.3 µs |

The times cover a put, its evictions, its read and the harness, on a machine with more work than
cores. They moved by up to 1.8x between runs, so take only their rough order.

At 400 GB, with rollout sizes and three turns, the chosen option held 14.5 million objects in 99.1% of
memory (98.6% at least, 99.97% at first refusal), with 1.16 extents and 90 bytes of metadata each, and
1.004 bytes evicted per byte put. A restart found every object.

## Why extents, and why slack

Contiguous allocation misses the 97% target by far. Its worst moments matter more than its mean: use
fell to 12%, which is a cache nearly emptied, unread rollouts included, for the sake of one large hole.
With 1% of objects leased after the drift, it refused a 1 MiB put at 23% use.

Extents alone go wrong the other way. A full node frees only what the next put needs, so each put
takes the scraps of the last, and pieces get ever smaller. Every extent costs 8 bytes of metadata, 16
in each grant, and a tree operation to take and to free. Leaving a little free lets holes merge: 1.5%
of memory buys a fall from 10.5 extents to 1.29. The slack is not lost, since a put that cannot evict
takes it, as the column for the first refusal shows.

## Bins in place of trees

Holes were in two B-trees, by end and by length, so a put and its eviction made about ten searches through cold memory. `fcd5a41` keeps them in
bins by length, as TLSF does, with a hash table of their edges in place of boundary tags, since a simulated arena has no bytes. One run each, on a busy machine:

| | Trees | Bins |
|---|--:|--:|
| Simulated rollouts: time a put; extents; use | 4.1 µs; 1.42; 98.5% | 3.6 µs; 1.36; 98.5% |
| Simulated drift: the same | 9.0 µs; 4.8; 98.3% | 6.9 µs; 4.9; 98.3% |
| `relay` by TCP on six nodes of 640 MiB: the store's share of their CPU | 15.1% | 11.9% |

We expected a fit that is only within 3% of the best to split more values, and it split no more. The largest part of the store's time is now the
cache misses of finding a key.

## Wrong guesses, and what is left

- Bytes evicted per byte put looks like the number that would convict contiguous allocation. Over a
  long run it is 1 for any allocator, since what goes in must come out. Use tells them apart.
- The first bound on an object's extents, 64 plus one for each KiB, looked generous. Among small kept
  objects a put could exceed it, and was refused only after it had evicted everything else. The bound
  is now one for each 16 bytes, up to a million. A value of over 16 MiB can still meet that cap, on a
  node whose only reclaimable bytes lie in holes that average under a millionth of its size.
- Metadata is under 96 bytes at full size, but not at 4 GiB with rollout sizes.
- The worst object still has about a thousand extents, and a view of such an object may be a copy.

## Large values without sweeps

When [sweeps](sweeps.md) went, a test's bound on the pieces of a 3 MiB value went from 4 to 96. The test understated it. A scratch program turned a store over six
times with log-normal values of median 20 KB, each read 0 to 500 ms later, and began large puts once it was full. These are the median pieces in the last
two turnovers, from one run with one seed. A value in so many pieces is viewed as a copy, and each of its grants lists them all.

| Store | Large values | `dfb6289` | Without sweeps | **With a zone** (`3a6c4b1`) |
|---|---|--:|--:|--:|
| 16 GiB | Weights of 16 MiB, two kept at a time | 4 | 153 | 1 |
| 16 GiB | Weights of 128 MiB | 5 | 1,657 | 1 |
| 16 GiB | 16 MiB, a ninth of all bytes, evicted in turn | 7 | 329 | 3 |
| 16 GiB | 128 MiB, the same | 6 | 34,728 | 2,990 |
| 16 GiB | 16 MiB, half of all bytes | 6 | 326 | 116 |
| 16 GiB | 128 MiB, the same | 8 | 7,716 | 873 |
| 4 GiB | Weights of 16 MiB | 5 | 180 | 1 |
| 4 GiB | Weights of 128 MiB | 5 | 1,180 | 302 |
| 4 GiB | 128 MiB, a ninth of all bytes | 39 | 32,870 | 33,394 |

| Option | Result |
|---|---|
| A large value takes its victims in exact order | It restores the test's bound, on a store that has been filled once. After some turnovers it gave 78 pieces for 86, since age and place have parted by then. Kept, as it costs little |
| **Small values stay out of the last regions while under 1/64 of memory is free there** | Chosen. Free memory rises from 1.6% to at most 3.1%, on nodes that have had a value of 16 MiB cut up |
| The same, but large values that do not fit whole avoid the zone, or evict until they do | No better in the median, and small values had up to 1.4 pieces |
| Move small objects aside | Not built. Nothing finds an object by its address |

**The zone is no match for sweeps** where large values are a big share of the memory, or one is over 1/64 of it. It takes a turnover to empty, too.
Sweeps of only those neighbours whose turn has nearly come would need small values to be laid down in order again.

## Dust

Victims of 33 KB would give a 128 MiB value 4,000 pieces, so 33,394 needed another cause. A put settled for pieces after 32 extra victims, whatever its size. A large one then took every free byte,
down to holes of 16 bytes, and left the same dust for the next. It may now evict one more victim for each 32 KiB, still only while under 1/64 of memory is spare (`89a628a`).

These are **simulated**, by `AllocatorStudy.DISABLED_LargeValues` with one seed. Large values come at random, so the figures differ from those above. Each cell is the median pieces, and the p90.

| Store; large values; their share of the bytes | Before | **More victims** | One for each 16 KiB | A zone with two ends | Both of those |
|---|--:|--:|--:|--:|--:|
| 16 GiB; 128 MiB; a ninth | 549; 10,611 | 341; 2,820 | 377; 2,801 | 1,944; 5,606 | 1,862; 2,811 |
| 16 GiB; 128 MiB; half | 2,159; 5,574 | 565; 1,064 | 578; 1,063 | 2,208; 5,054 | 1,525; 2,732 |
| 4 GiB; 128 MiB; a ninth | 21,656; 36,059 | 3,120; 3,919 | 3,037; 3,926 | 20,893; 35,441 | 2,694; 4,027 |
| 16 GiB; 16 MiB; a ninth | 2; 435 | 2; 360 | 3; 344 | 12; 399 | 10; 354 |
| 16 GiB; 16 MiB; half | 85; 174 | 74; 141 | 70; 127 | 212; 336 | 175; 294 |

Free memory stayed at 1.7% to 3.0%. Such a put may evict about twice as much at once as it did, and the puts after it less. We did not time that.

In the zone with two ends (`eccf16e`), large values fill from the top, and small ones that spill in fill from the bottom. I expected it to keep them apart, and it was mostly worse.

**This is still far from the 6 to 39 of sweeps.** The number of large values in a store wanders by more than the slack, so some must take their room from small ones, at one piece for each victim.
Only evicting out of order, or moving small objects, would change that.

## The exact rules in 0.4.0

An object's address is a list of extents, so freed bytes serve any put wherever they lie, and nothing is ever moved. A put evicts only the room that it needs, and one that cannot fit evicts nothing. To keep holes large, it may evict a little more while under 1/64 of memory is free. For that it takes nothing of a [job's](../../docs/guides/jobs.md#the-limit), and passes over an object that is larger than this slack until puts would have needed it. What goes ahead of that object has waited at least nine tenths as long.

A value has at most 2^20 pieces. Where one might need more, the node first measures the gaps between the objects that must stay, and refuses it without evicting if they are too small. Every copy does so before any evicts.

Once a value of 16 MiB or more has been cut into many pieces, smaller values leave up to another 1/64 of memory free, in one zone, unless they can evict nothing. Large values that fit there are whole once the memory has turned over. Others get about one piece for each victim, so a view of one is a copy.
