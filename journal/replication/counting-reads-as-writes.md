# Counting a read as a write

## The problem

In 0.3.0 any copy granted a `reads=k` object, counted the read, and told the other copies. Readers named their reads to other copies too, and nodes
that stood in kept notes of them. Each way could drop its word, and each fix added another. Consumed objects still came back after a pause of 30 ms,
after a listing had erased the notes, and when the one copy that knew was lost. A lone node delivered 10 of 10 objects again when a release was 0.3 s late.

## The design

A read is on `copies` machines, or its reader is still sending it. [Architecture](../../docs/architecture.md#counting-reads) has the rules.
A throwaway prototype had head grants, the wait and chained last reads beside the gossip. It ended the lone node's repeats, and showed no new bug in 41 cases.
On twelve nodes it relayed 8,500 to 13,700 objects a second against 8,300 to 14,400, with 7% more messages.

| Question | Chosen | Rejected, by reasoning and not by trial |
|---|---|---|
| How is a count acknowledged? | It replaces the release, and its reply is read with the connection's next | A get that waits loses its value if it is cancelled. A barrier for many counts finds refusals late |
| How is it added once? | The first attempt spends its token. Any other searches the write log | A fence, as for puts, costs a round trip for each count that is sent again |
| From when does a lookup wait 1 s? | From its first refusal | The prototype counted from the grant, which misses a lease that is held for longer |
| How does a lookup find the head? | It guesses by the key's first word, and is redirected if wrong | Always asking the head takes local reads from plain objects |
| What about a stand-in without the value? | It says so, and is sent it | Sending the value with each count costs its size k times |
| What if every copy is down? | The reader goes on sending | A tombstone of that version on a stand-in could hide a newer value on the copies |

## What it costs

`bench relay --reads=true --nodes=4 --memory=256MiB --duration=4s --readers=3 --writers=3 --loaders=2 --node-threads=1 --read-delay=20ms`,
on four cores of a busy machine. The two builds took turns, three times each.

| | 0.3.0 | Now |
|---|---|---|
| Objects a second, with `--leak-share=0` | 23,400, 27,800, 21,700 | 20,800, 30,400, 21,600 |
| CPU for each, in µs | 163, 141, 172 | 178, 128, 180 |
| Objects a second, with `--leases=false` | 27,800, 25,000, 21,600 | 29,700, 25,500, 20,200 |
| CPU for each, in µs | 129, 137, 154 | 135, 146, 181 |

The rates differ by less than the noise. CPU was higher in five pairs of six, by about 6% at the median. Counted gets wait out a failover, and stop below `copies` machines.
The counts of one object go down the chain one at a time, so a hot one takes one for each round trip. They could share a tally.

## What cannot be had

- **The reader and the head both vanish before the count is replicated.** The other copy then has the same state as if the reader had crashed before reading.
  To withhold the object would lose it in that case, so it is delivered again.
- **A reader dies with a lease, and its node restarts.** The next process cannot tell it from a reader that gave the lease back meanwhile, and left. The object stays kept.

## What is still wrong

A count that is not an object's last, and that may have been taken already, is not added if the head's log does not reach back to its grant. It only proves
that one read fewer is left than its grant found. So reads that overlapped it can leave one read too many. The guess was that this needs a million writes
in between. But a restart or a rejoin also cuts the log short: when this design landed, 9 of 7,500 simulated seeds gave an extra read, under a new check that no get
hits after the k-th acknowledged count.

So an object with under 256 reads now keeps a filter of 48 bits in spare bits of its tally, with three set for each added count. A count that the filter lacks is added, whatever the log has.
The plain load then passed 1,500 seeds, of which three had failed so. By arithmetic, the filter mistakes a count for an added one once in 4,096 after one read, once in 560 after two and once in 15 after eight.
Only whole ids would end that, and they need a larger record.

## Mistakes on the way

- A count released its lease only if the object still had the grant's version. A removed value takes its tombstone's, so it stayed leased. The simulator showed that in 10 of 227 seeds.
- Waiting in the client's destructor was not enough for `close()`, since a released lease keeps the client alive.
- A client with an old map sent its count only to a dead head, and so never released the lease on the real one.
