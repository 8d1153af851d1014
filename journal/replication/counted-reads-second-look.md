# A second look at reads that are counted as writes

A model that had not written [the design](counting-reads-as-writes.md) ran readers against real nodes for 45 s at a time, with k from 1 to 100, one to three
copies, and kills, pauses, restarts, drains and `leasehold stop`. Each object was read exactly k times, or once less. Four or five such runs shared four cores,
and each figure is from one run. No object was freed early. Both columns are from before objects with under 256 reads had a filter of their counts,
which was written at the same time. The roll below serves the others, and claimed leases whose granter has died.

| Fault | At 27ad98c | After | What changed |
|---|---|---|---|
| Overlapping reads counted as one, with one copy | Of 31,122 objects, 127 came again and 32 stayed | 12 and 0 of 19,353 | See below |
| The same after a stop or a crash of every copy | Of 18,138, 130 came again and 110 stayed | 1 and 0 of 10,944 | The same |
| A forked reader exits, and its count is refused in a drain or a restart | 63 of 12,420 came again; none of 42,540 in 0.3.0 | 1 of 9,060 | A head that takes no counts grants nothing. A node that refuses one stores its bound and tells the head |
| A Python program ends while a daemon thread refers to its client, and the head has crashed | 66 of 200 came again | 0 | Open clients deliver their counts at exit |
| A get of a key that its own client has leased | 1 s | Under 1 ms | The lookup says how many leases are its own |

A head whose log does not reach back to a count does not add it, if told that it may have been added. Clients said so whenever an earlier attempt was
unanswered, even if its refusal was on its way. They now wait 0.3 s for it. For the rest, the head keeps a roll of the counts' ids: n distinct reads that each found
at most m left leave at most m - n. That is only a bound, so it cannot free an object early.

The first guess was that counts were written into sockets of dead nodes. Connections are checked for that already.
Adding a count whenever the tally is no higher than its grant found was rejected: a grant's figure includes bounds, so two changes of head could count a read twice.

When the two were put together, only counts that the filter could not tell went on the roll. A count with the same marks as the one before was then alone there, and 1 of 3,000 objects
stayed. Every count that is older than the log now goes on it.

## What is left

- If one of several overlapping reads is acknowledged, and another is unanswered when every copy restarts or moves, the object may be delivered once more, unless its filter can tell. The few repeats above were not traced.
- `os._exit` just after a batch of 100,000 gets loses counts that were not yet written, as in 0.3.0. A batch of 20,000 lost none.
- Gets still wait 1 s for the ended leases of a client with `release=False` that read only a part, and two batches of the same `reads=1` keys may wait 1 s for each other.
