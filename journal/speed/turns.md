# Serving a batch shard by shard

This, and the guessing and prefetching below, [were removed](../store/sweeps.md#removed): a cluster gains too little from them.

## The problem

On one core, the node spent 3.5 µs on each object of `relay`, apart from copying it. On 32 it spent 12.5. A profile by
source line put 3.9 µs of that on the line that spins for a shard's lock. Timing every acquisition showed 5.7 cores
holding shard locks and 3.4 waiting for them, and some waits of many milliseconds. A batch visits nearly every
shard, so one holder that loses its core soon stops every thread.

On that Zen 5 VM a line took 400 ns to pass between cores, but independent prefetches finished every 3 to 12 ns.

## Options

A model had 32 threads serve batches of 48, with each operation writing 6 lines of its shard and 4 of its own.
Two runs, in ns for each operation, of which 90 are reads of the clock:

| Design | Model | Verdict |
|---|--:|---|
| 32 shards, in the order of arrival | 337; 322 | The start |
| The same, with 2 lines of the shard and 1 of the object | 219; 221 | Needs queues that are put right lazily, which would make the evictor meet leased objects |
| 1,024 shards | 154; 156 | Changes the segment's format, and lengthens every survey |
| No lock: one atomic on the slot | 120; 116 | A new lease design, with new proofs |
| **32 shards, each visited once** | 208; 235 | Built, in `dbe3367` |

The model was wrong about the size of the problem. It said 1.2 µs for each object, and the node lost 9. It has no
streams that flush the caches and no thread that loses its core. It did show that sorting gets half of what the
far larger changes would.

What was built also tries a lock and moves on if it is held. Lookups, releases, hints, sweeps and the writes of one read
from a connection all go that way. A lookup guesses its slot with no lock, so old index tables are freed only while nobody guesses.

| Closed loop on 24 cores, single runs | Puts/s | Node CPU, µs for each object |
|---|--:|--:|
| `0bcf9fa` | 834,000 | 12.7 |
| [Refilling swept blocks](../store/sweeps.md#refilling-a-block) | 990,000 | 10.8 |
| And shard by shard | 1,116,000 | 9.7 |
| And guessing with no lock, with shards prefetched 1, 2 or 4 ahead | 933,000 to 1,118,000 | 9.0 to 10.1 |

The last row's gain is within the noise. We kept it because a guess that needs the lock fails just when the shard is
busy, and the misses then happen under the lock. Submitting each write alone gave the same rate in one run, but 1.4 µs of
misses against 0.5 in the profile. Batches of cold keys on 8 threads went from 6.2 and 5.4 million pairs a second to 9.9 and 9.0.

On a Zen 3 the two changes together gave less: medians of 7% and 17% in two sets of three turns, with ranges that overlap.

## What it costs

- Lookups are no longer served in order, so a run cannot stop part way when its replies grow. Past 2 MiB the rest get `Busy`.
- A write that waits for its run has not yet freed what it replaces. A run therefore holds at most 1/1024 of the memory.
  [The review](../testing/review.md) found that a large put slipped past that bound.
- Nothing changed for `reads=`, whose frees still walk the arena's trees under the shard's lock: 4.9 of its 13.9 µs.
  [Lists of holes](../store/frees.md) came later.
