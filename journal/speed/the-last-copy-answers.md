# The last copy answers, and acknowledges in bulk

**Both have been undone.** The early answer [left confirmed puts unreadable](../bugs/bug-confirmed-put-is-unreadable.md).

## The problem

A put took four hops: to the head, to the last copy, back to the head, and back to the client. Each wakes a thread whose caches are cold, and a batch ends with the slowest of its puts.
In a model of the path, on 30 nodes at 70,000 puts a second, an answer from the last copy took the put p99 from 8.7, 7.1 and 6.7 ms to 5.7, 5.5 and 5.2, and the CPU for an object from 172 µs to 166.

A profile of 30 real nodes on four Zen 5 cores was flat. Control threads spent half their time in the kernel, and no function of theirs had 2% of all samples.
Those of the chain that showed were the first to touch a partition, a link or a connection, which points to cache misses.

## Decisions

The alternatives were rejected by reasoning, not by trial.

| Question | Chosen | Rejected |
|---|---|---|
| When may the last copy answer? | When it would serve the value to a reader, and every copy is in sync. The chain already keeps such a write | A joiner's answer: it may be dropped, and the head's membership is then what counts |
| What is a bulk acknowledgement? | The usual replies, held back and sent together | One cumulative number: writes of different keys settle in any order, and the head must visit each anyway |
| Who holds them back? | The last copy, once a link has had 64 turns in close succession | Always: on a quiet link the timer is one more wake-up |
| How does the head send for them? | A ping on the link that carried the write, whose reply takes them along | A notice on any link: it can overtake the write, and must then reach another thread of the last copy |
| What of a program that reads what it has just put? | Each such read that comes soon after the last doubles a run of prompt acknowledgements | A fixed pause: by arithmetic, `relay` with `reads` meets 45 a second on a pair, and would never batch |
| How is a pending write found? | As the first of its partition's list, and by hash only if there are more | Two hash tables for each write, as before |

The first design took only reads of the key to be affected by the early answer. But a head could also call itself full of a put that had been answered, or leave it out of its statistics. Both now wait.

## What each change gained

All are from `bench relay --batch 8 --transport tcp`, with one thread a node, on four Zen 5 cores of a machine with a load average of 50 to 430. The builds took turns.
**Twelve runs that used one build by mistake differed by up to 20% in CPU, so only the counts of messages are firm.** No read was wrong or lost.

| Change | Shape | Before | After |
|---|---|---|---|
| No allocation, partition fetched early, no poll before a sleep | 8 nodes, 10,000 a second; nodes' µs for an object | 200, 194, 175 | 191, 191, 179 |
| A head copies a value through its cache, since it sends it on | The same, without and with | 208, 182, 210 | 191, 191, 179 |
| Bulk acknowledgements | 4 nodes, closed loop; messages for an object | 4.75, 4.66, 4.72 | 4.45, 4.58, 4.39 |
| | The same; nodes' µs | 111, 175, 133 | 143, 149, 112 |
| | 4 nodes, 10,000 a second; messages | 7.19, 4.92, 5.06 | 4.55, 4.47, 4.53 |
| Passing on from 512 KiB, with no reservation | One writer of 3 MiB values; median ms | 3.4, 2.4, 2.9 | 2.9, 2.2, 1.7 |
| | Eight writers of 3 MiB | 2.3, 3.0 | 3.0, 3.2 |
| | Eight writers of 1 MiB | 1.2, 1.4 | 1.2, 1.5 |

A quiet machine then ran `relay` on 60 nodes and 32 Zen 3 cores, in three turns, of which the first was noisy. Nodes were not yet in fixed pairs, which make each link busier.

| | Put p99 ms, 40,000 a second | At 85,000 | CPU µs at 85,000 | Messages |
|---|---|---|---|---|
| Prompt acknowledgements, passing on early | 7.7, 5.7, 5.5 | 14.3, 12.3, 13.2 | 302, 313, 308 | 6.05 |
| Bulk, passing on early | 9.0, 6.1, 5.8 | 17.6, 12.1, 11.6 | 302, 308, 308 | 5.7 |
| Bulk alone | 8.1, 6.2, 5.9 | 17.6, 12.0, 11.9 | 302, 304, 305 | |

The guess was that bulk acknowledgements would save a tenth of the CPU. They save 6% of the messages, and no CPU that shows. [Fixed pairs did not change that](the-new-path-timed.md#bulk-acknowledgements-with-fixed-pairs), so they were removed.

Passing on early gained nothing, and could hold room for 10 s after a put was given up. It is the reverted commit "Pass on values of over half a MiB as they arrive, with no reservation". On a real link it would save a whole transfer, which was not measured.

## What it costs

- With bulk acknowledgements, a last copy that was killed or paused left the puts of its last 10 ms unreadable until another copy had them, though their clients had had their answers. Each acknowledgement now leaves before its answer, also if another thread sends that. Only a network that loses the one and delivers the other still has this effect. See [below](#a-second-look) for a cluster with no machine to spare.
- A client that is cut off from the last copy alone hears nothing, and must retry.
- The clock is still read each time that a shard is locked. One reading for a turn would let a process that was paused in that turn serve after its membership had lapsed.

## A second look

A firewall rule dropped the last copy's replies to the node before it, on a link that had just carried 600 puts, so that puts and counts were answered and stayed pending.
Eighteen probes then ran by shared memory at the head and by TCP, before and after a fault: gets, leases, `contains`, listings, `if_absent`, `remove`, `remove_prefix`, waits, and `reads=k`.

| Cluster | Faults | Outcome |
|---|---|---|
| 3 nodes, 2 copies | 12: the head or the tail killed, paused, stopped, restarted, wiped or left cut, and one killed with the other wiped | No older state in 864 probes. 22 were `Unavailable` or partial, all when both failed |
| 4 nodes, 3 copies | 5 | None in 360. 90 were `Unavailable` or partial, when the head failed while the cut stayed |
| 6 nodes, no cut, thousands of puts a second on the pair, and queue takes too | None, a killed tail, a killed head | None in 773 |
| 2 nodes, or 3 whose third was full of kept objects | The tail killed | **Acknowledged puts were `Unavailable`** |

A head serves a pending put only once another copy has it, and there was none to be had. The first design saw that, but only sent acknowledgements promptly, which narrows the window: twelve plain kills under load did not hit it.
Now the head itself answers when the cluster has no machine to spare, or it has under an eighth of its memory to use. Such clusters pay the fourth hop again. A node that is far fuller than the head can still leave such puts waiting.

### A put that seemed to take effect twice

One simulated seed reported that. A head that was cut off staged a put, and the client's retry was stored by the next head under a new version. Both machines of that chain were then wiped, and `recover` went back to the first head's copy, with the put under its first version.
That is going back in time, as `recover` says it does. The copy must keep what it has staged, since the last copy may have answered for it. So the checker is at fault: it allows an earlier value after `recover`, but not an earlier attempt's version. It was left as strict as it is.
