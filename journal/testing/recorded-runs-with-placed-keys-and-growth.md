# Recorded runs with placed keys and growth

A model that wrote none of Leasehold compared the manual with the [recorder](../../tests/recorder/README.md), added what it lacked most, and ran it on optimised builds for about 50 minutes.
**Every run failed.** No run lost a key or read wrong bytes. Three had a `reads` object with a reader too many, and only the first one's cause is fixed.

The machine was never quiet. Its 32 cores had a load of 60 to 135, and other work shared the runs' cores. So most late calls below prove little.

## What was added

| Promise | Now |
|---|---|
| A placed key is an ordinary key | Four writers hand keys to readers in other processes, and every rule for keys applies. A placed put gives no version, so the checker takes it from a lease or a log |
| A placed put that fails or is cancelled leaves nothing, is `Full` only if no chain has room, and goes round a silent chain | N3, N4 and N5, each with a planted lie |
| Spilling | In `hog` and `hog-and-kill`, one writer places 56 MiB of unread values beside a node of 96 MiB |
| Joins and slow nodes under load | `grow` and `grow-and-kill` add a node at a new address. `lagging` gives one 80 Mbit/s |
| A late reader hears so from `with` and `aio.call` | Readers dawdle over what others are reading |
| `get_each` holds up no key, and reads go round a silent copy | Each key has its own time. Reads get 1 s in a pause, and not 2 s |
| No save has part of a removed prefix | A role removes with a `timeout` of 0.3 s, and saves if that fails |
| The errors that end an owner's turn | They are judged as any failed call |

Still unchecked: spilling of plain values or in a job, where placed puts land, which node is demoted, and the pace of moves.

## The runs

| Seed | Nodes | Faults | Operations | Cores busy | Violations |
|---|--:|--:|--:|--:|---|
| 658958 | 5 | 45, with the old load | 1,044,730 | 94% to 100% of 4 | 137. One reader too many, one error of the checker, and the rest late or failed |
| 476865 | 5 | 4, with only the new roles | 70,725 | The same 4 | A failover of 3.9 s |
| 31913 | 6 in 3 racks | 8 | | The same 4 | Not checked: a mistake in the recorder's new code ended it, and its events were lost |
| 932569 | 6 in 3 racks | 6 | 548,714 | 95% to 100% of 4 | 9, all late or failed |
| 467755 | 5 | All 50 | 2,159,649 | 56% to 99% of 8 | 26. One reader too many, two errors of the checker, and 23 late. 103 of 103 lies were caught |
| 698730 | 6 in 3 racks | All 54 | 2,771,781 | 51% to 98% of 8 | 23. One reader too many, two false releases, 15 evictions from a job, and five late or failed |

## Fixed

**A reader too many, after a value was replaced.** In 658958 a `reads=2` value had two readers and was replaced. Both of its copies were then stopped in turn, and the stand-in became the head above them. A third get returned the old value.
By reading, its count had no answer from the node that stopped. The new head said that its log could speak for no count, so the get returned what it had, as it must when in doubt.
But that head had been in the chain since before the grant, and had the later value, which waits for any consumption before it. So it could tell, and now says so.
The record does not show those steps. `ReadCounts.AStandInThatSawAValueReplacedCanTellThoughItsChainHasStopped` fails without the fix.

**The `done` that [stayed `Unavailable` for 10 s](recorded-runs-once-the-count-decides.md).** A head does not believe its log of a `done` from before a merge, which is right. But it answered with a status that clients retry, though the answer can never change.
It is final now. `ARetryOfADoneFromBeforeAMergeGetsAFinalAnswer` had the old status for 30 s on a settled cluster.

## Not fixed

The first two have [since been mended](../replication/a-counts-fate-travels.md).

- **A reader too many after a merge.** In 467755 the head of a `reads=3` object was paused just after two more readers had its bytes. Its chain stopped twice, and its `ttl` ended. Both gets returned 9 s later, as the partition opened. That fits the known issue of a lost answer and a merge.
- **A reader too many as every node stopped.** In 698730 four gets had a `reads=3` object whose two copies were told to stop 0.2 s apart. One returned 5 ms after the head had exited, and one 3 s later, as the partition opened. It is probably a count that a stopping node never answered, which the guarantees assume away. It was not traced.
  So an ordinary stop seems to be enough, and the reader need not stay away.
- **Two releases gave false though they began in time.** In 698730 each reader's host was isolated for longer than its lease, and the object was evicted once that had expired. The guarantees allow that, and K15 release has no such excuse. The check was left as it is.
  That run also had two late puts to a queue with a `limit` in a pause, two late calls with a `timeout` of 1.5 s, and a put that failed in `slow-link` and `cut-peers`. They were not traced.
- **A job under its limit had 15 plain objects evicted** in 698730. The first was in `kill-then-kill`, where the node's sampled room was 9.2 MiB and the excuse needs under 9. That may be the sampling, and is not proved. The others were not looked at.
- **A count holds an event loop.** 19 of that run's 20 calls over their `timeout` were asyncio's, in `kill-two` and a storm, and they end together. That is the known issue, which [has no fix](../replication/a-get-waits-for-its-count.md) that keeps every value. While it stands, a run in which a chain stops under a count cannot pass.
  The other was a get with a `timeout` of 1.5 s that took 4.1 s in `recover-empty`. It probably waited for its count, which the checker allows only a second `timeout`.
- **A last copy was taken out while its partner was out as slow.** In 31913, on starved cores, a node was left out as slow. Its partner then headed all of the pair's partitions, answered clients late or never, and was taken out three times in 25 s. Each time 641 partitions waited for it.
  `last_copy_on` lets a last copy go if its partner is out and cut from it, and does not ask why that partner is out. A second `grow-and-kill` with racks, in 932569, was whole in 26 s and not 86 s. It was not traced further.
- **A waiting batch fails its healthy keys on starved cores.** Once one key has used the `timeout`, the keys that missed early have about 0.1 s for a watch and a last lookup. By reading, that is five of the failures in 658958. None came in 467755.
- In 467755, one read took 0.14 s after a kill, one key of `get_each` took 0.6 s, and one take passed over older items. They were not traced.

## The recorder's own faults

| Fault | Outcome |
|---|---|
| Releases shared a start time | Each has its own. That showed a release which gave false after its lease had ended, and which K7 took for a read |
| 27 lost keys in `recover-empty` | The estimate is replaced by a kept key in each partition. In 932569 the keys that went were exactly the 456, 607 and 606 partitions that were counted. The old estimate was right there too, so the earlier case is still not confirmed |
| A fault that closed before its node was left out | No violation came of it in these runs, and nothing was changed |
| `forker` demanded a key whose lease had been given back to a node out of reach | The node's log has the eviction just after that lease expired, which is allowed |
