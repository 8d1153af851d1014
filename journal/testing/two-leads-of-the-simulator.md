# Two leads of the simulator

Both looked like wrong answers. Both were faults of the simulator, and no production code changed.

## A count that was never delivered

About one seed in 5,000 ended with "a client did not release a lease once the faults had stopped": at 352a7712, `--hosts --seed 608`, `--etcd-losses --seed 1993` and `--racks --seed 1987`.
The client owed a count to a head that had been wiped and replaced at its address, and for a minute it only sent pings.

The first guess was that it had the new map, and could not connect. It never had the map. The simulator refuses up to 99% of some clients' requests for one, the trace did not show those
refusals, and they went on after "the faults had stopped". In seed 608 the client asked about 3 times a second, so a minute of refusals has a chance of one in eight.

The refusals are now traced, and end where this check begins, so that every earlier step of a seed is as it was. The limit is unchanged. In seed 608 the count then arrives within 0.3 s.

## A put that took effect twice, after `recover`

It was seen once, under `--hosts`. Its trace was not kept, so this rests on the note of the model that read it.

1. A head that is cut off stages a put, with version 10. The client hears nothing.
2. The retry is stored on a new chain, with version 20, and is acknowledged.
3. Both machines of that chain are lost, which is counted.
4. `leasehold recover` goes back to the old head's copy. The key has the same bytes, with version 10.

| Option | Outcome |
|---|---|
| Drop staged writes in `recover` | The old head has the same state if its tail stored the put and answered the client, and only the word back was cut. So this would erase the last copy of an acknowledged put |
| Give it version 20 | No machine that is left has heard of that version |
| Keep it | The key goes back in time, which is what the operator asked for. The retry's effect is lost, so the put has one effect in what remains |

The checker already allowed a key to go back at `recover`, but not to another attempt of the same put. The first change excused any step down from a version that was older than the `recover`.
That was too wide: it would have passed a merge that dropped the newer version though a copy still had it.

So at each `recover` the simulator now reads the key from the segments of the partition's remaining holders. A put may go back only from a version that none has, and only to the newest that one has.
The same rule now applies to every read after a `recover`, where any earlier value used to pass. `tests/sim/checker` holds it to both.

20,200 seeds of seven loads passed, with 1,351 reads of an older value after a `recover`. None of them had an earlier attempt come back (the probe `sim.earlier_attempt_recovered`),
so only those tests reach that excuse.
