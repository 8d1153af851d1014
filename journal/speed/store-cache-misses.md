# The store on cold caches

## The problem

In the model of the main job, a flat store in place of the real one sustained 15% more on Zen 3 and 30% more on Zen 5. It had no order of use, listings, seals or restart,
so that is a bound. In a profile of `17c5203`, the store took 40 of the 120 µs that nodes spent in their own code for each object. The same calls take about 5 µs in a loop.
Sixty nodes share the caches, so each wakes with none of its lines or page translations there.

An object is put and evicted on two nodes, and leased, hinted and released 1.5 times. By reading, a put on a full node made about 45 misses, most of them waiting for the one before.
The least for a lookup is four in a row: the partition's index, its cell, the slot and the record.

## How it was measured

Zen 5, four cores of a busy VM with no hardware counters. `bench relay` ran 30 nodes of 256 MiB by TCP, at 7,000 or 8,000 puts a second. Whole runs differed by more than
any one change. So the builds were mixed in one cluster, 10 or 15 nodes of each, and `perf record -e cpu-clock` was split by process. Time in the kernel then agrees to within 3%.
Each comparison was made once, and no read was wrong or lost.

## What was built

| µs for each object, by function | Before | After | The change |
|---|--:|--:|---|
| `find`, `within_bounds`, `stage`, `fetch`, `publish`, `Places::move` | 16.5 | 11.8 | A call starts every miss that it can name before it needs the first. A shard's hot members lie together |
| CRC-32C | 3.2 | 1.6 | The processor's instruction for up to 128 bytes |
| The timer thread, in the store | 7.2 | 2.7 | A shard remembers when its first timer rings |
| The rest | 27.1 | 20.2 | Victims go up to 16 at a time. New keys enter the ordered index 64 at a time |
| **The store** | **54.0** | **36.3** | |
| Request and timer threads, outside the kernel | 143 | 122 | |

The changes were timed together, and the rows only say where the time went. No check was dropped, and the ordered index now checks a key's seal once more.

| Other measures, three runs each | Before | After |
|---|---|---|
| One node, two threads, values of 256 B: its CPU for each call, µs | 4.4, 4.0, 4.5 | 3.1, 3.0, 3.7 |
| The store alone, cold: room for 2.5 MiB among rollouts, µs | 307, 338, 345 | 226, 205, 204 |

A clock reading was two calls of 24 ns. One, with a reading of the coarse clock at 4 ns, was tried and taken out again ("Read both exact clocks again"). It hardly moved the
profile, and [a small step back could show through it](../changed-tests/test-changes-store.md).

The [copies of the seals](../bugs/bug-valid-slot-in-the-wrong-place.md) cost 4 bytes for each object. Keys that come in order win that back, since their buckets now split 56 to 8:
`census` has 102.7 bytes against 103.9, at 1.5 million objects. Random keys do not.

## Tried, and not kept

| Trial | Request threads, outside the kernel | Why not |
|---|---|---|
| Huge pages for the heap, by glibc's tunables | 122 to 109 µs, and 122 to 110 | It needs one arena for all threads, and an environment variable before the process starts |
| jemalloc with huge pages | 122 to 115 | 23 MB more for each node, and a new dependency |
| Huge pages for the code | 133 to 119 from tmpfs, and 112 to 108 from ext4 | The second did not confirm the first. It is worth another trial |
| Evicting up to 16 objects ahead of need | It is in the first table | A put must evict only what it needs. Batches now hold only victims that are needed, or that the slack already allowed. With mixed sizes most are of the second kind |
| Batches for values of 1 to 16 MiB too | 200 µs in place of 350, for that 2.5 MiB | A value came in 30 pieces and not 4. The time had gone on fetching victims that were then spared |

## Wrong guesses

- That a prefetch is free. One that misses the TLB holds up the instructions behind it, and in this VM that is most of a miss. What is left follows the number of distinct pages:
  by reading, a lease touches about 13.
- That the second clock was most of a reading's cost. On cold caches the five calls in between cost more, and the profile hardly changed. Fewer readings is what helps.

## What is left

A slot's note, its place in the ordered index and its seal's copy are on three pages, and could share one. Free space costs about 4 µs, in a hash table of thousands of small holes.
A hint costs the other copy a whole lookup.

## The room queue's lock

While any put waited, each request thread took that lock after each call. Now at most one thread waits for it to serve the queue, and the others leave that to it. A put takes it to look
for a reservation only if a counter for its id's hash says that there may be one, and to pass the waiters only if one of them could hold back a put of its kind.
Puts that wait, or compete with those that do, still share it: their order is the point. This was tested, and not timed.
