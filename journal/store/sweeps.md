# Evicting neighbours together

Sweeps and pockets are no longer in the tree. [The last section](#removed) says why.

## The problem

In `relay` on 24 cores, the node spent 12.5 µs of CPU on each object apart from copying it, and 5.5 µs of
that was finding room: 3.8 in the arena's trees and 1.7 in eviction. A writer is served by one thread, so
that time set its rate.

A count of the holes on a 16 GiB node showed why. Each of the 16 regions had about 7,000, and **none was
64 KiB or larger**. Objects are read in a shuffled order, so they are evicted in one, and each victim left
a hole of its own size. Objects over 64 KiB, which are 60% of the bytes, were always stored in pieces.

Every tree operation cost about 1.2 µs. That is not contention. Copies stream through every cache, so a
line that was last used 200 µs ago is back in DRAM, and a line that another core wrote takes 150 to 300 ns
to arrive on this machine.

## Options

| Option | Verdict |
|---|---|
| Each thread keeps to one region, and others post frees to it | Dropped on paper. It assumes that a thread's tree stays in its cache, and the streams flush it |
| Hash tables and size bins in place of the trees | Dropped on paper. Frees could be prefetched, but taking room is still four dependent misses, and a rehash is a pause |
| Evict the objects that one thread put one after another | Dropped on paper. It keeps holes whole only while they are; nothing joins them again |
| **Evict the victim's neighbours by address** | Built, in `946a0be` |

Each 2 MiB block remembers the last 127 objects put in it, and roughly when. A victim takes with it those
that are in the same queue and at least half as old. Their slots are known beforehand, so the whole sweep
is prefetched, and their bytes go back as a few runs.

| | One victim at a time | Sweeps |
|---|--:|--:|
| `relay`, 6 writers and 6 readers, 32 GiB, 20 s, one run each | 488,000/s | 647,000/s |
| Memory in use at its end | 98.4% | 99.7% |
| Candidates for each eviction | 1.00 | 1.03 |
| Simulated rollouts on 4 GiB: mean use | 98.5% | 99.8% |
| The same: extents for each object | 1.29 | 1.08 |
| The same: metadata for each object | 109 B | 113 B |

Runs on this machine differ by about 12% either way. The price is that an object can go when it is half as
old as its queue's front.

## What failed

The first version kept no times, and looked at every slot in the block. It passed the simulation, and was
no faster on a real node (458,000/s against 476,000). Small objects fill scraps all over the arena, so many
a victim is alone among much younger objects, and each of those cost 127 lookups that freed nothing. With a
16-bit time in each entry, young entries are passed over without touching their slots, and an entry is
examined once at most. So the work is bounded by the number of puts, however much is leased.

## Wrong guesses

- "A block will come free as one hole." At 500,000 puts/s, leases that are never released pin a third of
  a 16 GiB node, at random places, so runs are a few objects long. The gain is mostly that they are freed
  in address order and taken again at once. On a 400 GB node the pinned share is about 1%.
- "Slack is what keeps objects whole." With sweeps the node keeps a fifth as much free, and has fewer pieces.

## Pockets

With [stations](../speed/stations.md), the arena's trees were again the node's largest cost: about 4 µs for each object,
since every put took a region's lock and walked two trees that another core had just changed. Each thread
now keeps up to eight holes and cuts small values from them (`00a3440`), which removed nearly all of that.

The danger is room that nobody can see. A pocket therefore has a lock, any thread may empty it, all are emptied
before a put is refused, and a sweep holds its pocket's lock so that an emptier waits for those bytes too.
That last rule also cured an older fault, a put refused during another thread's sweep.
[The review](../testing/review.md#stations-and-pockets) still found two ways to break the rules.

| Also tried | Result |
|---|---|
| 256 and 512 shards | No clear gain |
| Huge pages for the heap | No clear gain |
| Chaining cached records through the table | Dropped, as too risky for stored data |

### Which hole a pocket takes

At first it took the largest, so as to go back to the trees seldom. Every trial had lasted 3 s, and in those
that was right. The first runs of 60 s collapsed: at 1,040,000 puts/s the put p99 was 9 s and plain objects were
evicted unread, and with `reads=` even 716,000/s failed. CPU at a fixed rate rose for as long as the run lasted.

Small values were eating the holes that large ones needed. Those were then stored in pieces, each piece left a
smaller hole, and so on. It is the textbook failure of worst fit. Aged for 28 s, on 10 cores and 20 GiB each:

| A pocket takes | Plain puts/s | With `reads=` |
|---|--:|--:|
| The largest hole | 426,000 | 342,000 |
| The largest if it has 512 KiB, or else the smallest that fits | 456,000 | 392,000 |
| **The smallest that fits** (`8c8e93a`) | 475,000 | 383,000 |

Those are single runs side by side, and a later round showed that the choice of cores alone moves them by 15%.
The runs on all 32 cores decided it:

| 40 s or more, 48 GiB | Largest | Smallest that fits |
|---|---|---|
| 1,000,000/s: user CPU at the start and end; put p99 | 44% to 65%; 56 ms | 40% to 51%; 7.9 ms |
| 750,000/s with `reads=`: the same | 41% to 77%; 10.8 s | 35% to 38%; 3.9 ms |

We feared that it would cost a walk of the trees for each put again. With little pinned, node CPU was 3.3 to 3.6 µs
for each operation under all three rules, and memory in use went from 98.4% back to 99.7%. A snug hole is there
only when the space is broken up; otherwise the smallest that fits is itself large. One doubt remains: on a Zen 3,
the sustained rate was 611,000 in a run before the change and 521,000 in one after, on different VMs, with the same
closed loop and the same rate for memcached. The two were not run in turn.

`reads=` gains less from pockets, since its objects are freed one at a time, in a shuffled order, and each still costs a walk
of both trees. That is 2.7 of its 12.5 µs on the node, and it runs about a quarter slower than plain puts.
[Lists of holes](frees.md) later removed that.

## Refilling a block

Sweeps worked far less well than we believed. On an aged node, one object in three was still evicted as a victim of its
own, and the trees were changed 2.4 times for each put. We had never counted either.

The design that we kept (`dbe3367`) gives the holes of a swept block straight to the thread's pocket, so that the block is
filled at one time and evicted at one time. It took five tries to make that last. The first four were switches in the work
tree and were not committed, since each was a fault in the same design. Counts are for each put, on a real node after 18 to 28 s.

| Try | Holes that sweeps left | Victims | What went wrong |
|---|--:|--:|---|
| Pocket every sweep, and use up the scraps as pieces | 1.0 | 0.13 | A lone victim's hole was filled at once, and stayed out of step with its block for good |
| Leave small sweeps in the arena | 0.41 | 0.05 | Scraps of one block became pieces of a value in the next |
| Finish one block before the next | 0.24 | 0.05 | The one value that straddled two blocks was enough, in time |
| Cut each value from one block | 0.20 to 0.25 | 0.05 to 0.09 | Good for 30 s. After 100 s node CPU had gone from 10.7 µs to 15 |
| List an object again when its lease expires | | | Stable: 10.0 to 10.8 µs over 100 s |

A sweep forgets every entry that it looks at. So an object that was leased at the time could only ever leave as a victim, and
leaked leases made enough of those to fill the slack. Small holes were then reused, which puts a block out of step again.

We found that with a scratch simulation of the store alone: 8 GiB, six evictors, rates scaled to a 40 GiB node, and the last
30 s of 120. It should have come first. It also showed a cliff. When an object's life is near the 500 ms over which it is read,
many neighbours have been read too lately to go, and sweeps fall apart. Lowering that rule from half the victim's age to a
quarter moved the cliff. These figures are from before [the review's fixes](../testing/review.md).

| Puts/s | Tree changes: before, after | Victims | Values in pieces | Needed reads lost |
|---|---|---|---|---|
| 200,000 | 0.69, 0.18 | 0.11, 0.01 | 0.1%, 2.3% | 0, 0 |
| 900,000 | 2.40, 0.21 | 0.32, 0.02 | 5.6%, 7.3% | 0, 0 |
| 900,000, with a tenth read again later | 3.09, 0.86 | 0.61, 0.08 | 9.5%, 10.5% | 0, 0 |
| 600,000, with 2.5% of reads leaking | 2.12, 0.62 | 0.14, 0.04 | 4.4%, 11.1% | 0, 0 |
| 1,100,000 | 3.17, 0.28 | 0.74, 0.03 | 9.8%, 8.9% | 0, 0 |
| 1,250,000 | 3.20, 2.24 | 0.77, 0.16 | 10%, 13% | 282,908, 0 |
| 1,400,000, too much for the node | 3.24, 3.51 | 0.79, 0.47 | 10%, 14% | 608,459, 703,093 |

The price is more values in pieces, whose views are copies. `hot`'s hit ratio did not move (0.887 and 0.888). Objects a tenth
the size gain nothing, since a block lists only its last 255. They are now [swept by age](frees.md#small-objects).

Two refinements were dropped as needless: a flag that counted an expired lease's TTL towards the object's age (0.45 tree changes
against 0.47), and refusing blocks whose holes were short (0.47 against 0.27 without it).

## Moving the cliff

With [lists of holes](frees.md#review), objects near the cliff went up to 6% younger. The lists were the wrong place to look. Trying the
trees first, ignoring the lists while sweeping, taking one block at a time, asking for roomier blocks, and refilling after sweeps of an eighth or a half
of a block all left the median age between 679 and 691 ms, at 128,000 puts/s.

A neighbour goes if it has waited some share of the victim's time in the queue, and was put another share of that time ago.
Those two shares decide it. This is the simulation on 4 GiB with a TTL of 30 s, for 45 s, with two seeds.

| Waited; put | At 128,000/s: age in ms, least and median | Values in pieces | Reads lost at 128,000/s | At 132,000/s | At 137,000/s |
|---|---|---|---|---|---|
| 1/4; 3/4, at `c2af452` | 437, 701 | 13% | 18, 2,298 | 56,680, 38,438 | |
| 1/4; 3/4 | 438, 681 | 20% | 318, 3,164 | 65,391, 49,111 | 127,302, 132,968 |
| 1/3; 3/4 | 403, 864 | 27% | 64,211, 77,762 | | |
| 1/4; 1/2 | 269, 868 | 26% | 199,055, 204,002 | | |
| 1/6; 3/4 | 505, 781 | 6.6% | 0, 0 | 1, 0 | 872, 2,074 |
| 1/4; 7/8 | 571, 757 | 8.3% | 0, 0 | 0, 0 | 10,438, 26,987 |
| **1/6; 7/8** | 571, 764 | 6.9% | 0, 0 | 0, 0 | 0, 0 |
| 1/4; 1 | 271, 750 | 9.3% | 1, 0 | | |

Ages and pieces are of the second seed. A real node of 2 GiB, with a TTL of 4 s, agreed:

| Waited; put | Reads lost at 84,000/s | At 94,000/s | At 97,000/s | Node CPU for each operation at 97,000/s, µs |
|---|---|---|---|---|
| 1/4; 3/4 | 0 | 3,009 | 13,759, 14,482, 21,660 | 4.9, 4.7, 4.9 |
| 1/6; 3/4 | 0, 1 | 0, 12, 0 | 2, 2, 2 | 4.1, 4.1, 4.2 |
| **1/6; 7/8** | | 0, 0, 0 | 0 | 4.3 |

A sixth alone costs nothing anywhere, but leaves the youngest victims no older, and that one read was lost well short of the cliff.
Seven eighths makes them about 12% older at every rate. Its price is more values in pieces on a small node: 3.5% against 2.2% with
plain puts on 4 GiB and a TTL of 12 s, and 17% against 13% when half have `reads`. On 8 and 16 GiB, plain puts did not change.
`hot`'s hit ratio was 0.855 with a quarter and with a sixth, and was not measured with seven eighths.

## Removed

Every trial above read an object once or twice, soon after its put. So none could show what the rule of a sixth does: an object that is read
again late in its life is swept soon after that read. On 4 GiB, [half of such rereads missed](eviction.md#the-first-policies-and-their-faults).

We then asked what each mechanism gains on a cluster, with a bar of 10%. These are medians of three runs of `relay`, in turn, on a busy shared machine.
The cluster is three nodes of 2 GiB, with two copies and clients by TCP. Its figure is the CPU for each object, of nodes and clients, in µs. The lone node has
8 GiB, and two writers by shared memory. Each variant is `a2e35ea` with a few lines changed.

| Variant | Groups of 64 | The same, with `reads=` | Independent keys | Lone node: its CPU, µs; thousand objects/s |
|---|--:|--:|--:|---|
| As it was, which is wrong | 87 | 99 | 124 | 7.5; 371 |
| A neighbour must have waited 15/16 as long | 91 | | | 10.7; 176 |
| No sweeps, but pockets and [lists](frees.md) | 99 | | | 13.2; 156 |
| None of the three | 98 | 106 | 150 | 11.2; 189 |
| As it was, with no [guessing or prefetching](../speed/turns.md) | 92 | | | 11.5; 259 |
| None of the three, and no guessing or prefetching | 96 | 105 | 149 | 12.8; 178 |

A second round with independent keys, four runs each, gave 117 as it was, 129 with the rule of 15/16, and 123 for `cfbc99a`, which has none of the three and takes several victims from one shard.
Its rounds differ by about as much as its variants do.

The gain was real on a lone node, but it came from the fault. A sweep that keeps the order finds few neighbours old enough, unless an object lives far longer than the time over which it is read.
Pockets and lists gain nothing without sweeps, and prefetching gains little anywhere in a cluster. All of them went, in `cfbc99a` and `ea18fab`:
about 1,300 lines fewer, apart from tests. A node under 1 GiB never used the first three.

The price is half of a lone node's rate, and that a large value put among small ones is in more pieces, so that a view of it is more often a copy.
On a node of 400 GB an object lives for many minutes, so correct sweeps might work well there. We could not measure that.
[Bins for holes](allocator.md#bins-in-place-of-trees) won back some of the cost, at every node size.
