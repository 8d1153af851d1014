# Eviction: the policy, and agreement between copies

## The problem

A rollout has no lease before its first read, and the usual policies drop never-read objects first.
Hot shards want the opposite of what rollouts want: they should stay *because* they were read.

## Two policies

Both are in the tree, behind `--eviction`, and share one test.

- `lru`: one queue, which an object rejoins when its leases end.
- `keep-unread`: queues for unread, read (once or twice) and hot objects. The victim comes from the
  queue whose front is oldest, except that hot ages count a quarter, and unread objects are spared
  while they are under 30% of memory.

One run each, on a busy machine, which affects none of these figures.

| Workload | `lru` | `keep-unread` |
|---|--:|--:|
| `hot`, 2 GiB: hit ratio (an exact LRU on the same operations) | 0.871 (0.873) | 0.880 (0.873) |
| `relay`, 512 MiB, 10,000 puts/s, reads up to 0.5 s later: reads lost | 0 | 0 |
| Up to 1 s later (about 22% of memory unread) | 0 | 0 |
| Up to 1.15 s later (about 25%) | 316 | 85 |
| Up to 1.5 s later (about 33%) | 5,874 | 4,072 |

`keep-unread` is better or equal on every line, so it is the default. The gap on `relay` is smaller
than expected. With nothing else in the node, LRU also evicts the oldest rollout, and half of the
rollouts wait for a *second* read, which no policy can know of. The workload does not say which read
was lost; with unread data below its protected share, the 85 should be second reads. `reads=2` is the
answer to that. The policy's real use is that a burst of hot reads cannot push young rollouts out.

The first sketch was a segmented LRU with a cap on the hot share, and demotion. Weighing ages does the
same with no list moves: yesterday's weights age out by themselves.

## Order across shards

Each of the 32 shards has its own queues. Evicting only from the putting key's shard would take one
lock, but on a small node a shard holds a handful of objects, and would drop an unread one while
another shard had spent ones. So each shard publishes its queues' sizes and front ages in one cache
line. A thread reads all 32 lines to choose a queue, and then samples three shards for each of up to
64 victims. Below 4,096 objects in the queue it reads them all every time.

## Across copies

Eviction is local, so that no peer stands between a release and a put. Three things follow.

1. One copy's lack of a key is not a miss. The client asks every in-sync copy, which makes a true miss
   cost two round trips.
2. A copy that serves no reads would take every object for unread, and fill its protected share with
   them. So a grant sends the other copies a one-way hint: always for the first three grants, then
   when the object has been idle for 100 ms, and otherwise for one grant in 64.
3. Repair carries an object's heat with it.

Having the head choose victims for all copies would make misses one round trip, but a full tail would
then wait on the head's network, inside the 5 ms of P2.

## A wrong guess

An evictable object with a `ttl` was first left without a timer, since it could be evicted anyway and
each slot has only one pair of links. The chaos run showed dead objects outliving live ones. Deadlines
now have an ordered set of their own.
