# The count decides who has a `reads=k` object

## The problem

A head withheld an object while unreleased leases could use its last reads. But a lease is local to its node, and the count is replicated, so the two
disagreed whenever the head changed. A model that reviewed the release showed both faults on real processes:

| Fault | Needs | Readers too many |
|---|---|---|
| A reader with an old map was granted by the new head, sent its count to the old one, and released its lease at once | A drain | 49 of 5,760 objects |
| A paused reader did not renew its place within the new head's wait of 0.5 s. Its late release gave true | A drain and a pause | 20 of 60 |

Withholding had also bred its own machinery. A reader had to name its own leases, so each thread and task needed an identity. A lost grant shut others out, so nodes remembered
grants. Batches could deadlock, so they gave objects back in the order of their hashes. Holders took placeholder leases at each new head.

## Options

| Option | Verdict |
|---|---|
| Release at the granter only once the count is acknowledged | Tried by the reviewer: 0 of 3,456 for the first fault. It does nothing for the second |
| A new head waits out the old one's leases | Not built. It adds about 250 lines, a failover then stops such gets for a whole TTL, and a reader that outlasts its lease still gets through |
| Replicate each grant | Not built. It is a second write for each read |
| **Grant freely, and have the count answer "counted" or "too late"** | Chosen. A get waited for its count already, so it adds no round trip |

[An earlier entry](../bugs/bug-waiting-for-other-readers.md) held that a lease's holder must never see bytes and then lose them. That is the price now, with one more: readers that compete copy bytes in vain.
The read path and the counting lost about 800 lines, net of what follows.

## What made it harder than it looks

**A retry must learn whether it won after the object has gone.** The tally lists its counts, but dies with the object. Logging only the last count is not enough: with `reads=2`, the first reader's answer may be lost
and the second may free the object. So the last remove carries the ids of all the reads, and every copy writes them to its log of writes. Logging each count as it is added was rejected by reasoning. A copy that joins between
two counts would lack the first, and a count that reached only a lost head would stay in that node's log.

**A log has an end.** A head that joined after the grant, or whose log has turned over since, cannot rule an earlier attempt out by its version. That is the usual state of a reader that was paused through a drain,
and whose first attempt goes to a dead node. So the head says how far back in *time* its log is whole, and the client compares that with the age of its first attempt.

**The key may be replaced under the lease.** To call every such count late would starve a get of a key that is overwritten without pause, and would fail `read`, `remove`, `release`.
To call it counted would let any number of holders win. The head still has the leased version, so it hands out the reads that this had left. No other node can, provided that none has been the head since the grant.
A count that waits behind the overwrite keeps its lease until its turn, or the version would be freed first.

**Three things guessed at reads, and had to go.** A refused count was noted by the node that refused it. A count said how many reads its grant had seen. A copy told the head of reads that it alone had listed.
Each raised the tally without naming a reader, which was harmless while a count could not lose. Now that reader's own retry would find the object used up. The last of the three remains only for records of earlier releases.

**A release under an open view gave true before anything had counted.** An array often outlives its `with`, so any number of readers could have had that answer. An explicit release now counts at once and keeps the lease.

## A count with no answer

A count that is lost, and one whose answer is lost, [look the same](a-get-waits-for-its-count.md#an-outage-that-outlasts-the-timeout). So in that one case a get cannot be exact.

| A get that cannot tell | Then |
|---|---|
| Fails | At most k always holds, but an object may be freed that nobody had |
| Fails if its grant was contended | Both faults, each less often |
| Fails, and keeps the value for the client's next get | Exact only if that client asks again, and never once the log has forgotten |
| Waits for ever | Exact, but nothing may interrupt that wait |
| **Returns the value** | Chosen, as before. Nothing is lost, and the value may be delivered again |

Only the last was built. The case is made as narrow as we could. A get whose attempts were all refused fails, and the object stays. One in doubt waits at least 10 s, whatever its `timeout`.
Free grants do make it worse in one way: all the gets that had their grants when the outage began are in doubt, where withholding let at most k be.

## What the simulator found

It now checks that at most k readers are told that they have a value, and that an object is missing for its reads only if k readers had it. It excuses a get only if that client's wire shows that nothing could tell it.
The load `--readers` has five clients compete for every value.

| Seen | Cause | Fix |
|---|---|---|
| Readers too many with no fault, in 2 of 300 seeds | A first design split the `timeout` in two, so that a paused client would ask again. With a `timeout` of 60 ms, neither part outlasted a round trip | The wait of at least 10 s |
| The same after 10 s of refusals, in 1 of 600 | The end of the first part abandoned an attempt in flight, and so made the doubt | One wait. Refused counts are given up between attempts |
| A lost read, in 1 of 200 with `--damage` | A count made its object evictable, and was unanswered when it was evicted. Its retry was too late | An eviction logs the reads too |
| Over ten gets returned one `reads=3` value | A cut held the counts up, the head went on granting, and then all nodes were killed for 10 s | A lookup waits once the counts in line will use the object up |
| A lost read, in 1 of 3,000 with `--readers` | A lookup that had waited once passed a last read in flight, and missed. The next copy then dropped the value, and the head died before the remove arrived | No lookup passes that remove |

A task's interruption also ended the wait for a count, which would have returned the value unconfirmed. That was found by reading.

In 3,000 seeds of `--readers`, 218,000 counts came too late. 1,013 gets had no answer for 10 s, and 694 met a head that could not tell. Half of those seeds have a log of 4 or 32 writes.

## What a model tester found afterwards

| Seen | Outcome |
|---|---|
| Python's `with` and `leasehold get` ended well on an unconfirmed count, after a `timeout` of 1 s | Neither can say "unconfirmed", so both now wait and end as a get does |
| After a whole chain restarted, 40 of 40 late gets returned their values | A restart makes a copy doubt that its log is whole. The last remove now also logs an id made from the version. A head that finds this has all the winners, whatever else it lacks. It costs one more entry for each object |
| The recorder saw a lone reader lose the last read, in 3 of 46,151 releases | A refused count still reported its lease as ended, so the object was evicted before the retry. The simulator allows that, since k callers had held it. The object is now kept for a TTL from when the head can take counts again |
| Six waiting `leasehold get` all printed one value | A value that its pipe or terminal takes at once now counts first. A file is emptied again. A late read then begins anew |
| A batch that named a key twice missed the repeat | A call is one reader |
| A lone reader was too late, once its lease had expired and its key had been replaced | Open. The version is freed, and with it the record of who had it. To log every read under its version would double the log's writes, and a busy log turns over sooner than a lease ends |
| A slow reader lost every value of a key to a quick one | Open. Fairness needs a reservation, which is the withholding that this design removed |

## Two chains that consume one value

Seed 10649 of `--readers` gave a `reads=1` value to two gets, and both counts were acknowledged. The head was the only copy in sync, and was cut off as it took the first count. Its joiner had the value,
became the head, and took the second. The old head then returned through a merge, found the first count in its own log, and confirmed it.

A log cannot show by itself that its unacknowledged write was overruled. But the later chain still had the value, so the earlier one had acknowledged nothing, and the later readers must win.

| Option | Verdict |
|---|---|
| The head answers "cannot tell" after a merge | Not built. A release would give false, but a get would still return the value |
| A merged tombstone carries the ids that were logged with it | Not built. It fails if the key has been put again, as keys with `reads` often are |
| Each consumption is also logged under its key | Not built. It is one more log entry for every object |
| The head adopts a layer's whole log | Not built. It would confirm an older layer's unacknowledged reads, where the head still has the value and a later tally |
| **A layer first sends the consumptions in its log, and the head logs those that rival one of its own** | Taken. A read stands only if no consumption of its value has a later version |

With `reads` over 1, the later chain may have counted a reader and kept the value. The head's tombstone still wins the merge, so it gives the reads that the layer's tally has left to its own waiting readers.
A retried remove had the same fault by reading: two removes could both say that they had found one value. It now ends in doubt, unless its own tombstone has outlasted the merge.
The tests are `RivalReads` and `ARetriedRemoveIsNotToldThatItFoundWhatAnotherChainMayHaveRemoved`.

## The exact rules in 0.4.0

1. The head grants the object while its chain can take writes. Another copy does so only if the head's bytes are damaged.
2. The reader copies and checks the bytes. It then sends a [count](../../docs/reference/protocol.md#counting-a-read) in place of its release, and waits for the answer.
3. The head adds the count to the object's tally, and writes the tally down the chain. The k-th count is a remove. Later counts are too late.
4. A get returns the value only if its count was in time. Otherwise it looks the key up again, and finds a miss or a newer version. A late lease's release gives false.

A reader sends its count again until it is answered, to whichever node is then the head. A count that a node refuses changes nothing.

| When | What happens |
|---|---|
| Batches want the same objects | Each key goes to the batch that counts it first. The losers have copied those bytes in vain |
| The counts that wait at the head will use the object up | A lookup waits for them, as for any write |
| A count is sent again after the object has gone | The last remove, or an eviction, writes the ids of the object's counts to each copy's log of writes. Repair takes them along, so any later head can tell whether this one was among them |
| A node stops | It answers the counts that it has begun, and refuses the rest |
| The key was removed or replaced under a lease | The head still holds the leased version, and gives out the reads that it had left. After a change of head or the lease's end, the count is too late |
| No node takes a get's count within its `timeout` | The get is `Unavailable`, and the object stays |
| A count has no answer, and no head can tell whether it was taken | A release gives false after the `timeout`. A get waits for a second longer, and at least 10 s, and then returns its value, since an error could lose it. The client goes on sending the count. Its later calls on that key wait for this, and so does closing it |
| A count comes twice | The tally lists the id of each count that it has, in the object's record, and is stored and sent whole. So a count is added once, through any restarts and moves |
| The list is full | An object with up to 4,096 `reads` has room for them all from its put. The readers of any other say when they have heard their answer, in one more round trip. Only their ids are dropped, so a read that is not listed is new. While no id can go, the count waits for 2 s, and the readers that were silent throughout are then taken for dead |

A grant counts nothing by itself. An object becomes evictable once its reads, and the [claimed](../../docs/reference/protocol.md#claiming-a-lease) leases that were never released, come to k. A claim is two bits for its token and one count for its object.
