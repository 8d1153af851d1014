# A count's fate travels with its partition

## The problem

A get that cannot tell whether its count was taken [returns its value](the-count-decides.md#a-count-with-no-answer), perhaps to a reader too many.
The manual said that this takes a long outage or an absent reader. Two [recorded runs](../testing/recorded-runs-with-placed-keys-and-growth.md) needed neither: one had an ordinary stop of every node, and one a pause and a merge.
Their records were gone. So we listed each way into that doubt by reading, and made the simulator refuse it as an excuse.

| Way into doubt | Who knew the answer | Now |
|---|---|---|
| The count met a node that was stopping. That node's last frame says that no unanswered write has happened, but the client applied this only to puts and removes | The client | It applies to counts |
| A stopping head whose partner had gone first gave up after 2 s, and sent no such frame. Every count that waited behind the stuck one was in doubt | That head | It answers the one that it has begun as unsure, and always sends the frame |
| A head left its chains for a stop with counts on their way down. The next copy refused them in the new term, and might then stop too | That head | It refuses new counts, and announces its departure once the rest are answered |
| After a move, a merge or a restart of its chain, a head raised its log's horizon, and could not tell of any value that had gone without a consumption in that log. That includes every value that had only expired or been replaced | The copies that its data came from | See below |
| Another call on the same client sent a waiting get's count as well, was interrupted, and dropped the refusal. The simulator found this one | The client | Only the get sends its count |
| A node with no etcd came back on a new segment | Nobody, but the value is lost either way | The count is too late |

The first and the fourth repeat on real processes, in `reads/count_that_meets_a_stop_gives_a_reader_too_many` and `reads/gets_in_doubt_win_a_value_that_has_expired`.
They fit the two runs, which is not proof that they were the causes.

## Where the answer is kept

A value that was replaced, removed or expired would have gone anyway, so "too late" loses nothing. Only a consumption can make that answer wrong. So a head needs every consumption that its data rests on, and must know that it has them all.

| Option | Verdict |
|---|---|
| The client asks every member for its log | Not built. The node that matters is often the one that is down, and a thousand nodes would be dialled just after a fault |
| The head logs every count, and the client asks those that it sent to | Not built. It has the same fault, and costs an entry for each read |
| A get fails when the head cannot tell | It would lose a value in each case where it now delivers one twice |
| **Each fill and restore carries the partition's consumptions** | Taken. The answer is wherever the data is |

The source scans its ring and sends pages of up to 4,096 ids, with its own horizon. A fill sends them beside the keys, and a layer before any key. A head passes a layer's pages down its chain.
That costs a scan of one shard's ring on each side for each partition, about 32 bytes for each `reads=1` object still in the ring, and one round trip.

The stored horizon used to mean both "the ring has forgotten" and "this copy was not there". Retries of puts need both, and counts only the first. The segment's state had no room for another 4,096 versions.
But the second is always the start of a term, so it went into the 12 spare bits of `since`. An earlier release's horizon is merely too high.

Trusting a layer's log was [rejected before](the-count-decides.md#two-chains-that-consume-one-value), since it may hold a last read that was never acknowledged. Three rules answer that:

- A fill's last page drops what the joiner had logged as an earlier copy.
- In a merge, a later tally overrules a consumption whichever side has it.
- The last read of a replaced value is logged as a consumption, and so is an eviction.

## What is left has no fix

A reader has sent a count, and its call must end. Take two histories. In one, the count was lost. In the other it was the last read, and the answer was lost.

1. **No node answers.** Both histories give the reader the same messages, so it does the same in both. If it fails, the second has freed a value that nobody had. If it returns, the first leaves the value for k others.
   More rounds only move the doubt to the last message. Waiting without end is exact, but breaks `timeout`, and would hang a program whose cluster has gone.
2. **Every log has turned over since the count was sent.** Let others consume the value in the first history. Once that consumption has left the rings, the nodes' states are equal in both. Only unbounded memory could keep them apart, since a reader may be silent for any time.
   A ring has at least a million entries for each node.

A value with over 4,096 `reads` has a third form of the second: its list gives up a reader that has been silent for 2 s while it is full.

## The simulator

It excused any get whose count had met `TooOld`. Now that answer is a violation unless one of that shard's logs has turned over, and half of the seeds of `--readers` have a log that does not.
Half also stop nodes in turn, and move partitions. It does not model a stopping node's last frame, which the bug case and `ReadCounts` cover.
