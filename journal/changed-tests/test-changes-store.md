# The store: a second look, and the tests that changed

A model that wrote none of it checked [the copies of the seals](../bugs/bug-valid-slot-in-the-wrong-place.md) and [the work on cache misses](../speed/store-cache-misses.md).

## Changed tests

| Change | Verdict |
|---|---|
| `Unmendable.ASlotThatIsOverwrittenWithAnotherIsNeverAMiss` became `WrongSlot.*` | Stricter: both old images and both old looks remain |
| The segment's migration is tested from formats 1 and 2 | Was **Looser**: it dropped format 1 at the length of format 2, which the new code refused. Both are repaired |
| `Migration.ATableOfALaterFormatIsRefused` uses 4 | As strict: it is still the first unknown format |
| The damage tests, the mender's test and the fuzzer restore and damage the seal's copy | Stricter. Without restoring it, every later round would count as noticed |
| `ScantMemory` allows three steps | As strict: a table's first growth now takes three |
| `upgrade_without_room_migrates_and_exits` also cuts off the copies | Needed to make a file of format 1. It now frees only what the node asks for |
| `Eviction.AShardGivesNoVictim...` passes `EvictionLimits` | The same values |

## Found

- A segment of format 1 was refused as damaged, if a kill had cut short an earlier release's migration of it. Any later format's length is now accepted.
- Since ledgers lie in the records, a shard of 131,072 slots took 93,982 objects with 8 reads and 59,290 with 16. `c24f6d1` took 131,040. A new segment with `--max-objects` now has heaps
  for that, which costs only address space. The default's heaps are the same as before, since every client maps them. An earlier release's segment keeps its heaps, and so the limit.
  Leaving out ledgers in a crowded heap would lift it, but a retried count could then be added twice.
- A node with no room to migrate named a rule for the amount, which left out the slots that a large node reserves at its start. It now names the amount.

## Found, and left

- In a model with ticks of 4 ms, steps back that are too small for the coarse clock put the time up to 3.8 ms behind the earlier clock's, and turned it back by up to 1 ms.
  That lasts for at most 1 ms. With ticks of 10 ms it could exceed half of the smallest `--max-clock-skew`. Larger steps, their corrections and suspends added nothing to it.
  That shortcut has since been taken out.
- A node that is started while members of the earlier release still run migrates its segment before it is refused. Its objects are whole once all are upgraded.

## Tried, with nothing lost

`c24f6d1` wrote kept objects, a queue, and objects with 1 to 2^30 reads, half of them read once. It was then killed. Lone nodes had full slots, full heaps, 300,000 objects, or a file system with no byte to spare
after the migration. Each was killed in 25 starts, and the first three in mid-migration. Clusters of three had full tables, once with the tombstones of an outage.
Apart from that, 32 writers made about 30,000 puts with `wait` on nodes of 8 MiB and 16 threads. None was refused, and the slowest took 0.47 s.
