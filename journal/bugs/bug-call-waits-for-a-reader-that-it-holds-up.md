# A call waits for a reader that it holds up

**Found by** model testers, after [tasks became readers](bug-coroutines-pass-each-other.md).

**How it showed.** These worked in 22cea203, and were `Unavailable`:

1. a blocking get beside an awaited get, of the same client or another
2. a get under `gather`, in a new task or in a loop's callback, while the starter held a lease on the `reads=1` object
3. a blocking get behind another task's lease

**Cause.** The call waited for a read whose holder could not run until the call had ended.

**Fix, of the first.** When a node withholds an object from a blocking call, the awaited calls of its loop that want it are stopped. They give back what they have, as a cancelled call does, and begin again with the rest of their `wait`.
The program has had nothing from them, so no object reaches a reader more. A stopped call reads again, into the buffers that it already has.

**Tests.** In `python/`: `blocking_get_fails_beside_an_awaited_get`, `blocking_get_waits_for_awaited_reads_of_any_client` and `suspended_batch_allocates_twice`.

A random load of awaited, blocking and cancelled gets counted each object's readers over about 8,000 rounds, and found none too many or too few.
It seemed to lose a read only where it cancelled an `aio.consume` and dropped the value, which that counts as it gets.

## Open: behind a lease, or a value that a function has

`python/get_waits_for_a_lease_whose_task_it_holds_up` and `python/blocking_get_fails_beside_a_function_that_has_the_value` show it.

**Built twice, and undone.** The call took the read of an unread lease whose task it held up. A model tester broke the first form, and the second kept its chief fault.

| Form | Why it failed |
|---|---|
| The lease gave its read up for good, and counted as every reader's own | A call that read only a header ended the lease, and nobody had the value. A lookup tells the node only how many leases to pass, so a release that overtook it let it pass another's: with no fault, 2 to 5% of `reads=1` objects reached two readers |
| The lease lent its read, and took it back if no call had used it | Once a call had, a read under the live lease raised `LeaseInvalid`. That breaks [P1](../../docs/guarantees.md) |

Both were worse than an `Unavailable`. `python/call_that_uses_no_read_ends_another_tasks_lease` and `python/release_of_a_held_up_lease_lets_a_second_reader_in` keep them out.

**No fix exists: either the call or the lease must fail.** The object has one read left, and the lease promises it. If the call has the value too, the object can reach a reader too many.
A miss would be wrong if the holder gives its read back, which cannot be known before the call ends. The same holds for a function under `aio.call`, which may yet be cancelled. So the call fails, and no read is lost.

**Not chosen.** One reader for each thread, as in 22cea203, lets two tasks read one object. So does passing a waiter's lease and leaving it readable.
