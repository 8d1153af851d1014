# Recorded runs on the new path

[The same recorder](recorded-runs-after-the-losses.md) ran on five full nodes once tails answered puts. The host agent's processes and its two faults were taken out, and its checker is unchanged.

## What is promised, and what it judges

| [Promise](../../docs/guarantees.md) | Judged | Not judged |
|---|---|---|
| P1, P2, P3, P5: a lease's bytes, room within 5 ms, expiry, failure after a crash | All; P2 only under light load | Clock steps |
| P4, P6, P7, once, keep, ttl, reads, waits, `remove_prefix`, listings | All | Racks, pairs of six or more nodes, `recover` |
| Queues: no loss, one taker, redelivery, one `done`, puts through a failover, order | All | Delivery within 20 ms, an item's `ttl` |
| Service: no failure when whole, healing, rolling restarts | All | Failover times, since the cores were busy |

## The runs

**None passes.** None has wrong bytes, an unexplained loss of a value, a revived key or two takers. The recorder wants six cores, and had four, shared with builds, tests and a whole CI run, at a load average of 70 to 200.
So the runs say little about time, and must be repeated on a quiet machine.

| Seed | Faults | Build | Operations | Violations | Planted lies caught, of 65 |
|---|--:|---|--:|--:|--:|
| 29892 | 35 | As the design landed | 918,461 | 47 | 64 |
| 50648 | 35 | A tail answers only with a machine and room to spare | 935,296 | 200 | 64 |
| 111681 | 35 | And event loops no longer wait for counts | 875,331 | 204 | 64 |
| 225214 | 6, light load | The same | 90,134 | 2 | 65 |
| 303662 | 8 | And late counts reach every copy | 202,416 | 7 | 65 |

The lie that was missed is "delivered too often, with no fault". Probably it was planted near a fault, and so judged under another rule.

## Wrong answers

| Seed | Violation | Cause |
|---|---|---|
| 50648 | `contains` found a `reads=1` object after its read | Fixed. The release before it waited 4.6 s for a cut chain. Meanwhile its lease expired and the head evicted it, so its count ended there, and the tail kept it. Such a count now goes down the chain, and drops that version. A remove in its place could have dropped a newer value that only the head had evicted. `reads/late_count_leaves_the_other_copy` shows it, and passes on c24f6d1 |
| 111681 | A `remove` said that a plain object was absent, while one copy had it. etcd was being refilled | [Fixed](../replication/a-remove-that-only-a-later-copy-found.md). A remove that found nothing at the head was not logged, so its retry could not know that the tail had the key |
| 50648, 303662 | Three items had a fifth delivery of four | [Fixed](../queues/deliveries-through-a-merge.md). In 50648 both had their last deliveries while one node was cut off, just before another was wiped. That fits counts which had reached no other copy, but is not proved |

## Late and failed calls

Up to four of each kind were read.

| Violation | What is known |
|---|---|
| asyncio calls ran over by seconds, in the first two runs | In the first, one client finished no get or put for 12.9 s, as when its loop waits for a count. That was fixed, and no such call overran afterwards |
| Calls failed, overran or woke late in a whole cluster, or on a healthy partition: most of the violations | Nearly all that were read had a timeout of 1.5 s. Clients stalled for up to 3.9 s in 10, and memberships lapsed with no fault. This cannot be told from starvation |
| 43 empty takes, and 3 that passed over an old item | The one that was traced took 0.31 s, and a sweep allows 0.25 s |
| 15 puts to a queue took over 1.5 s in a fault | Not traced. Every run under full load has some |
| Weights had lost a shard | It came after two machines were wiped, and the loss counted |
| Room came over 5 ms after a release | The cores were all busy, which the promise excludes |

## On quiet cores

Two runs of 35 faults had ten cores each, at "Keep what the fixes of 0.3.0 cost in the changelog". Each caught all 65 lies, and **each has one violation**.

| Seed | Operations | Violation |
|---|--:|---|
| 13167 | 1,593,345 | A call took over 1 s after the editor was killed. Not traced |
| 5496 | 1,582,334 | An item passed `max_deliveries` across a fault, as above |
