# Both copies from the writer

**A writer now sends a placed batch to both copies, and the head sends only one message of orders. That took 11% to 23% off the put p99 on one machine, at the same CPU time. Copies that nothing orders would take off 30%, and were not built in full.**

Models made the runs. No answer was wrong, failed or lost in any run that is given.

## The problem

A batch of `relay` took 3.4 ms by the chain, and 2.2 ms with memcached placed alike. A trace of the quicker half showed where 2.3 ms went: 0.2 until the head's first read, 0.4 until the tail's, 1.4 at the tail, and 0.3 for the way back. The head spent 0.5 ms in sending.
The chain already passes a batch on after each 256 KiB, and [other sizes gain nothing](where-the-time-goes.md#each-switch-alone).

## The designs

| Design | Promises | Commit |
|---|---|---|
| Deposits on the heap. The writer sends both copies the bytes. The tail holds them until the head's order, and then handles them as the head's own message | All | Not kept in the history. It is the next row, but for where the bytes wait |
| **Deposits in the arena.** The tail takes room and copies the bytes as they come. The order only stores them | All | Kept |
| A bound. Each copy stores the value at once, under a version that the writer chooses | Only for plain values, with no faults | "Try copies and counts that nothing orders", reverted |

These are 60 nodes by reference on 32 quiet Zen 3 cores, at fixed rates, in rotation. No search for the sustained rate was made.

| At 100,000 a second, with rings of 1 MiB | Put p50, ms | p99 | CPU µs | p99 at 135,000 |
|---|---|---|---|---|
| The chain | 3.4, 3.7, 3.6 | 10.1, 10.1, 10.1 | 243, 237, 237 | 20.3, 19.1, 19.7 |
| Deposits on the heap | 3.3, 3.3, 3.3 | 11.4, 9.8, 10.1 | 245, 243, 242 | 20.8, 21.6, 21.1 |
| The bound | 2.2, 2.3, 2.3 | 6.9, 7.1, 7.3 | 230, 233, 233 | 14.0, 13.6, 13.8 |

| At 105,000, with rings of 4 MiB | Put p50, ms | p99 | p99 at 125,000 | Read p99 there |
|---|---|---|---|---|
| The chain | 3.5, 3.5, 3.2 | 10.2, 10.4, 9.2 | 14.7, 15.6 | 167, 363 |
| Deposits in the arena, each ordered as it comes | 3.3, 3.0, 2.8 | 10.8, 8.5, 7.7 | 13.4, 12.4 | 110, 77 |
| **The same, with a batch's orders in one message** | 3.2, 2.9, 2.8 | 9.1, 8.1, 7.6 | 12.5, 12.0 | 69, 61 |

The host kept back 4% to 7% of the time in the first two turns of that table. CPU time was 216 to 221 µs in all its rows. By interpolation, the sustained rate gains about a tenth, and would gain 17% with the bound. So the goal of 1.5 times hashed memcached is out of reach by this alone.

Where links are the limit, nothing gains, since the bytes cross them equally often. Six hosts in namespaces, with links of 300 Mbit/s, each relayed 458, 490 and 487 a second by the chain, 462, 485 and 439 with deposits on the heap, and 509, 492 and 473 with the bound.
The writer has since learnt to leave values to the chain when its own connection has a backlog. [On 60 machines](one-copy-and-both-copies-on-sixty-machines.md) the kept design and the chain were level.

## Why the head still orders

A fresh name has no rival write, but its version has other uses. Counts, the log of consumed values and a queue's confirmations need it to be unique in its partition. Saves, checkpoints and the records of old copies need versions to rise as they are stored.
A value that reached one copy of a dead writer could also be listed, read, and then lost with that node. Each needs a new rule that lasts through restarts and merges. A deposit needs none, because it is only room until the chain's own message comes.

| Case | What happens |
|---|---|
| The writer dies or stalls between its copies | The order waits for 0.5 s, and then the head sends the value. A deposit with no order is freed after as long |
| The term changes | The order is judged when both have come, as a message that was slow |
| The head refuses the put | The writer takes its deposit back. The tail has evicted no more than its slack, and nothing if the writer would rather spill. It may have evicted in a job's share |
| A wait for room, a retry, a joiner, three copies, a value over 1 MiB | The chain carries the value |
| The writer is on neither host | The same, or both copies would cross its link |

A writer holds one more connection, to its host's partner.

The simulator's `--placed` and `--queues` reach all of this but jobs. Of three mutants, it caught a tail that acknowledges a value which it lacks. It caught deposits that are never freed only after a check for held room was added. It misses orders that wait for ever, since a stuck link is replaced, and the tests `LastCopy` cover those.

## Counts to both copies

A bound for [that design](counts-on-a-loaded-link.md#what-could-remove-a-round-trip) is in the same reverted commit. Each copy takes the count by itself, and nothing settles a dispute. On the six slow hosts it relayed 429, 410 and 447 a second, where `reads=` gave 390, 405 and 401, and plain puts about 480.
So it closes a third of the gap there at best. It still takes four messages, and doubles the reader's sends, while on one machine readers fall behind first. It was not timed on a quiet machine, and not built in full.

A profile of `reads=` beside plain puts was flat: the extra time is in wake-ups, polling and sends, for 6.1 messages against 2.7. Counted reads also go only to heads, and so meet both nodes of each pair.

## Wrong guesses

- "The chain is a pipeline already, so even the bound will gain under a tenth." It took a third off a batch's time.
- "Sending the bytes side by side is what gains." On the heap it gained nothing, since the tail's work still waited for the head.
- "Head and tail share a core, and so take turns." They did in 5% of pieces.
