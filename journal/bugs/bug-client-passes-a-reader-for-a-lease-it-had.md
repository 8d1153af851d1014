# A client passed another reader, taking its lease for one of its own

**Found by** a model, by reading. Each way then showed at the first try.

**How it showed.** After 1 s, a get was given a `reads=1` object that another reader held.

**Cause.** A lookup told the head how many leases its client had that no caller held, and the head passed that many, whoever's they were. The number never fell.

| The client had | Fix | Test, in `reads/` |
|---|---|---|
| Abandoned a lease, which then ended | The lookup names its token, and the head passes it only while it is in force | `abandoned_lease_lets_its_client_pass_a_reader` |
| Lost its request for a place at a new head | The request has a search id, so the head releases exactly what it granted. `lost_leases` is gone | `lost_request_for_a_place_lets_its_client_pass` |
| Been used by an `aio.call` function that held the object through another client | It borrows that lease, which only its reader passes, and only while it lasts | `functions_second_client_passes_its_read` |

**Cost.** `wire::Search` has changed. A client names its latest 256 such leases on a key, and waits for older ones like any other reader.

**Replaced test.** `ReadCounts.ALookupPassesAGrantThatItMayHaveLostButNoLeaseThatACallerHas` required the guess. `ALookupPassesTheLeaseThatItNamesAndNoOther` forbids it.
