# Recorded runs once the count decides

A model that wrote none of Leasehold ran the [recorder](../../tests/recorder/README.md) on an optimised build of `f4758880`. That commit has the new rule for `reads=k`, `put_under`,
the markers of removals and the fixes to moves. **The run fails, and one violation is a lost read.** The checker was not changed, and the run was not repeated.

## The run

| Seed | Nodes | Faults | Calls | Operations on keys and items | Violations | Planted lies caught |
|---|--:|--:|--:|--:|--:|--:|
| 611650 | 5 | All 44 | 754,581 | 1,906,089 | 17 | 99 of 99 |

Its eight cores were 40% to 98% busy in a fault, and 81% in the median one. Other work used them too. No client that was not frozen on purpose stalled for over 0.21 s.

| Count | Promise | Cause |
|--:|---|---|
| 1 | K15 release | The product: a refused count made its object evictable |
| 2 | K15 release | The recorder: it gives one start time to several releases |
| 5 | K1 | The recorder's window for a fault, in four. The fifth is traced only in part |
| 9 | A1 | The product: a count holds an event loop, which is a known issue. One is not explained |

No object had a reader too many. 112,522 `reads` objects were used up, and the last read of 3,784 overlapped another client's lookup. None of 57,333 placed keys was given twice, and 416 turns left nothing behind.

### A refused count loses the read

The only reader of a `reads=1` object leased it, read it whole, and released it 1.7 s into a lease of 3 s. The chain's tail was paused. The head logged an eviction 0.12 s later, at about the time that it got a new tail.
The release gave false, which tells the caller to discard the value, and the key then missed. So nobody had the object.

`take_count` in `replication/claims.cc` spends and releases the lease before the count is admitted. If the head takes no counts just then, it owes word of an ended lease, and for a verified read it asks for no hold.
Once the chain takes writes, that word can pass the reader's next attempt. The object is then evictable, a full node evicts it, and the count is too late.

The record does not show those steps. This test for `cluster/read_counts_test.cc` does, and both of its expectations fail at that commit:

```cpp
TEST_F(ReadCounts, ACountThatIsRefusedLeavesItsObjectKept) {
  store_as_head({.reads = 1});
  wire::Count count = count_of(claim(lease()));
  count.claim = Claim::kOpen;
  adopt(with_old_copy(term_ + 1, {in_sync(0)}), 1);
  ASSERT_EQ(complete(count), Status::kBusy);
  take_over();
  run_for(300ms);
  EXPECT_FALSE(evictable());
  if (const store::Object victim = entry(); evictable())
    store::Guard(*store_).lock(store::shard_of(key_.partition())).evict(victim);
  EXPECT_TRUE(has_counted(count));
}
```

By reading, it takes a claimed lease, and `Counts::tell_granter` may begin the same race when the head has changed. That was not tried.

### Two releases were made after their leases had expired

These looked like the same bug at first, and are told from it only by their times. The recorder releases a batch's leases in turn, and notes one start for all. Each of the two was the last of eight, in a batch that took 6.5 s or 3.5 s because of other partitions.
Its object was evicted just when the lease expired, as it may be. The checker took the release for one in time. A time for each release would end this, and excuse nothing more.

### Five plain keys missed with one eviction

The cut of `one-way` was mended, and the cluster was whole 0.1 s later. It left one of the two nodes out 0.8 s after the mend, which changed 1,638 chains. The recorder had closed that fault, and `split` began without that node in any chain.
So no fault covers those partitions. Four keys were put just before their tail was left out, and their head evicted them 0.7 s later. A fault excuses that. It is a weakness of the product that a node is left out when its cut is over.

The fifth was put 1.7 s after the change, and its head evicted it in 0.4 s. Its new tail logged no eviction. The guess is that a joiner drops what its head's pages lack, without a line. That was not confirmed.

### Nine calls ran over their timeout

All were by asyncio clients in storms, and took 11.9 to 15.4 s with a `timeout` of 10 s. In seven, the loop ended no call for 12.0 s, until a get that had to count returned. In an eighth it ended none for the last 3.3 s, until such a batch returned.
That is `python/a_count_blocks_the_event_loop`, and the checker has no excuse for it. The ninth is a get of a `reads` object that was `Unavailable` after 12.6 s. It may have got a second `timeout` for a count that was refused.

## New promises, and what checks them

| New or changed since `3f245ef8` | The recorder |
|---|---|
| At most k readers are told that they have an object, and a later lookup misses | Checks it under every fault. It skips objects whose put was in doubt, and gets that took their `timeout`, though the promise now allows only 10 s or more |
| An object is freed by its k-th counted read, and no sooner | Checks it, but takes a release that gave false for a read. Only K15 release caught the loss above |
| A late release gives false, and no other does | Checks unexpired leases only. Leases seldom race: one of 21,186 releases lost to other readers |
| No call fails behind another reader | Checks it |
| A batch that has used reads waits no longer | Excuses it, and does not demand it |
| A placed key is new, has its value, and leaves no other behind | Checks it within one turn of one role. No lie is planted for these |
| Joins and drains under load | `drain-join`, `drain-and-kill` and `moves` have them. The only join is that of a drained and wiped node, so the cluster never grows. The bulk link has no backlog but in a storm's `thin` |

A script went through the same record without the first two rows' leniency. It found no reader too many among 277 such gets and 185 such objects, and no other object that went early.

Nothing in the recorder checks these. Other tests have some of them.

- Leaving `with` raises for a late lease. A late read under `aio.call` or `aio.consume`. A release counts while a view is open.
- A placed put is `Full` only if every chain refuses it, goes round a silent or dead chain, or lands on the host that it should. The role drops its errors, and records no times.
- What a placed put leaves when it is cancelled or its client closes. Placed keys in a job or a save, and names across processes.
- A save is refused after a removal that failed, through restarts and moves. 33 removals failed, and no save tried their prefixes. The limits on markers.
- A queue's `limit` for items of parts, and TransferQueue's `Full`.
- The errors that end an owner's turn. One was a `done` that was `Unavailable` for 10 s, with "the node cannot tell which taker was first". It began as `split` ended, and failed 9.7 s after the cluster was whole. Nobody has traced it.

## A second run, and the fix

Seed 159728 ran the same build with six nodes in three racks: 48 faults and 2.4 million operations, on cores that were about 93% busy. It failed too, and had no reader too many.

| Violations | Cause |
|---|---|
| Two more lost reads | The refused count again, both times at an ordinary handover with no fault |
| 27 lost keys in `recover-empty`, and 200 lost partitions where 186 were expected | The keys lie in 12 partitions that moved onto the two wiped nodes around the kill. The recorder's estimate is probably wrong, but it was not confirmed that those 12 were counted |
| Seven late calls or misses of a queue | Not traced. Two are gets with a timeout of 1.5 s, which now wait 10 s for a count |

A refused count now holds its object for a TTL from when the head takes counts again, and two unit tests fail without that. The recorder has not been run since.
