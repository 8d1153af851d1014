# Runs after the fixes to removals, holders and overruled maps

Models made these runs at `6a975f43`, on one busy machine of 32 cores. So they say nothing of speed. Two fixes came later: one to a waiting batch, and one to the count of an evicted object. The recorder has run on neither.

## The recorder does not pass

Each run had eight cores, and caught all 98 planted lies.

| Seed | Nodes | Calls and faults | Result |
|---|---|---|---|
| 8101 | 5 | 2.0 million, 44 | Nine calls were late or failed. One object had a reader too many |
| 8202 | 6, in 3 racks | 2.8 million, 48 | Two calls were late. 669 partitions were counted as lost where the run expected 673. One client did not end within 48 s of the stop |

**The reader too many** is open. Three clients' gets of one `reads=2` object returned within 40 ms of its put, in a quarter of a second in which its head was handed over. No node had failed, and no reader was late.
That was one of 114,167 such checks. Ten processes that raced for 230,000 objects, mostly through drains and undos, did not repeat it, and nor did 114,000 at `a0ece568`. The cause is not known, nor whether that commit has it.

**The count of the loss** is again in `recover-empty`. The run's new estimate has four partitions more than were counted. Whether those kept their keys was not checked, since the run excuses them.

**The client** ran scenarios on keys of its own through two faults that lose data on purpose. One of them waited 40 s for items that were gone, and ended. Another may have waited twice. No stack was taken, so a hang is not ruled out.

## The simulator

3,000 seeds of each of eight loads gave three failures. Two were [the simulator's own](../bugs/bug-two-maps-put-back-taken-for-an-edit.md). One is [a repair that waits without end](../bugs/bug-fill-waits-for-pages-that-free-nothing.md), and is open.
A model that wrote neither judged the two changes to the simulator by reading. The check of maps now excuses only a map that was put back, which is stricter but for two unrelated ones in turn. The operator now acts on what a real one could see.

## Leads that nobody has traced

- A queue's `limit` that writers no longer use survives restarts and loads. A load then put 512 of 790 items on one node, where `a0ece568` spread them over three.
- With a slow etcd, `forget` can fail though it has worked.
- By reading, after two put-backs `merge_jobs` might erase a live job for a late voter.
- A blocking get beside another client's `aio.call` of a get can hold the loop for its whole `timeout`.
- A load removes `~loading` just before it tells the nodes that it has none. `free_names` and `EvictCopies` are not fenced against a stale loader.
- Those at the end of [the earlier runs](runs-after-cuts-and-merges.md#leads-that-nobody-has-traced).
