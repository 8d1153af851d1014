# Eviction: the policy, and agreement between copies

## The problem

A rollout has no lease before its first read, and the usual policies drop never-read objects first.
Hot shards want the opposite of what rollouts want: they should stay *because* they were read.

## The first policies, and their faults

At `dfb6289`, `keep-unread` had queues for unread, read and hot objects. Hot ages counted a quarter, and unread objects were
spared while they were under 30% of memory. It was chosen on these figures, from one run each:

| Workload | `lru` | `keep-unread` |
|---|--:|--:|
| `hot`, 2 GiB: hit ratio (an exact LRU on the same operations) | 0.871 (0.873) | 0.880 (0.873) |
| `relay`, 512 MiB, 10,000 puts/s, reads up to 1 s later (about 22% of memory unread): reads lost | 0 | 0 |
| Up to 1.15 s later (about 25%) | 316 | 85 |
| Up to 1.5 s later (about 33%) | 5,874 | 4,072 |

Neither workload abandons an object, or reads one more than twice and then stops. `src/store/exact_lru_test.cc` does both, through the real store
and an exact LRU. Objects have 32 KiB, and distances are in memories' worth of puts. Each cell has the misses at `dfb6289`, and then at `cfbc99a`.

| Traffic | Node | Reads | Exact LRU | `lru` | `keep-unread` |
|---|---|--:|--:|--:|--:|
| Each read at once, and a tenth again at 0.75 and 1.1 | 512 MiB | 55,952 | 0 | 0, 0 | 0, 0 |
| | 4 GiB | 447,612 | 0 | 24,904, 0 | 24,904, 0 |
| The same, in groups of 2,000 | 512 MiB | 55,952 | 0 | 30, 0 | 32, 0 |
| Four passes, 0.22 apart | 512 MiB | 174,983 | 0 | 0, 0 | 42,735, 0 |
| An abandoned fill, then a tenth reread at 0.8 | 512 MiB | 66,683 | 0 | 0, 0 | 1,147, 0 |
| A seventh abandoned, the rest with 1 to 4 passes up to 0.5 apart | 512 MiB | 157,830 | 4,155 | 4,150, 4,077 | 29,483, 4,779 |
| | 4 GiB | 1,263,859 | 33,792 | 136,715, 33,579 | 277,248, 38,872 |
| A tenth first read at 1.7 | 512 MiB | 62,751 | 3,769 | 3,769, 3,769 | 0, 0 |

There were four faults, of which we knew two.

1. [Sweeps](sweeps.md#removed) took objects that had waited a sixth as long as their victim.
2. Unread objects were spared for ever.
3. An object's third read made it hot, so rollouts that were done outstayed those with passes to come. That lost a quarter of the reads,
   for 0.007 of hit ratio on `hot`. The hot queue is gone.
4. Sampling shards assumed that keys spread evenly.

## How long to spare an unread object

| Age, measured as | Verdict |
|---|---|
| Seconds | Dropped on paper. No number suits both a node that turns over in a second and one that takes an hour |
| A multiple of the oldest read object's wait | Dropped on paper. A burst of reads makes that wait tiny, and sparing rollouts through such a burst is the policy's purpose |
| **Bytes evicted since its put** | Built. The store notes the time at each 1/32 of memory evicted, so objects carry nothing new |

Suppose that a share *a* of puts is abandoned, and is spared for *w* memories, up to 30% of memory. The rest then stay
(1 − min(*aw*, 0.3)) / (1 − *a*) as long as under LRU. At worst that is 0.88 for *w* = 1.5, 0.82 for 2, 0.78 for 3 and 0.74 for 5. We took 2, the longest that
keeps over 0.8. The mixed traffic above is near that worst case, and costs 15% more misses than LRU.

Real nodes lose what they lost before. `relay` at 10,000 puts/s on 512 MiB lost no read when reads came up to 1 s late. At 1.15 s it lost 9 and 9, against 9 and 6 at `dfb6289`,
and at 1.5 s about 12,000 in both.

A shard that lacks slots, and not bytes, had the same fault: it took read objects first, whatever their age. It now compares the two fronts.

## Order across shards

Each of the 32 shards has its own queues. Evicting only from the putting key's shard would take one
lock, but on a small node a shard holds a handful of objects, and would drop an unread one while
another shard had spent ones. So each shard publishes its queues' sizes and front ages in one cache
line. A thread reads all 32 lines, and takes the oldest front. That shard then gives up to 32 more victims, one for each 1,024 objects
in the queue, while they are within 1/64 of the first one's age. A group's objects thus go together, and leave one hole.

## Across copies

Eviction is local, so that no peer stands between a release and a put. Three things follow.

1. One copy's lack of a key is not a miss. The client asks every in-sync copy, which makes a true miss
   cost two round trips.
2. A copy that serves no reads would take every object for unread, and fill its protected share with
   them. So a grant sends the other copies a one-way hint: always for the first three grants, then
   when the object has been idle for 100 ms or 1/32 of memory has been evicted, and otherwise for one grant in 64.
3. Repair carries an object's heat with it.

Having the head choose victims for all copies would make misses one round trip, but a full tail would
then wait on the head's network, inside the 5 ms of P2.

## Wrong guesses

"Nothing else depends on the hot queue." Its patience had hidden how seldom a popular object is hinted, and on a small node such an
object then left the copy that was not being read.

An evictable object with a `ttl` was first left without a timer, since it could be evicted anyway and
each slot has only one pair of links. The chaos run showed dead objects outliving live ones. Deadlines
now have an ordered set of their own.

## The exact rules in 0.4.0

Objects are evicted in the order in which they were last put or read, across all shards, to within 1/64 of the oldest one's wait. A value that repair copies keeps its place in that order, on both nodes. The default policy makes one exception. Unread objects go last while they are under 30% of memory, until twice the memory has been evicted since their put. They then count as abandoned. At worst, the other objects stay 82% as long as under `--eviction lru`.

Leases and eviction are local to each node, so a key is a miss only when every copy lacks it. Leases are told in one-way hints, within 100 ms, which only order eviction. An object that awaits its `reads` needs none.
