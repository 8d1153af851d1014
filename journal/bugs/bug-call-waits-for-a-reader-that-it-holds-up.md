# A call waited for a reader that it held up

**Found by** model testers, after [tasks became readers](bug-coroutines-pass-each-other.md).

**How it showed.** These worked in 22cea203, and were `Unavailable`:

- a get under `gather`, in a new task or in a loop's callback, while the starter held a lease on the `reads=1` object
- a blocking get behind another task's lease
- a blocking get beside an awaited get, of the same client or another

**Cause.** The call waited for a read whose holder could not run until the call had ended.

**Fix.** One rule: such a read changes hands if the program has not seen its value. When a node withholds an object, the lookup asks the binding to make way.
An awaited call of the blocked loop is stopped, gives back what it has, and begins again with the rest of its `wait`. An unread lease stays in force, so other clients still wait, and lends its read. It takes that back when it is next read, unless a call has used it or still may.

**Not chosen.** One reader for each thread would end the tracking of tasks, and let two tasks read one object. Passing a waiter's lease and leaving it readable would do the same where a holder awaits a worker.
The tracking stays, with its wrapper of `ensure_future` before Python 3.12: without it, a lease taken under `wait_for` would not be its caller's.

**No fix exists** where the holder has seen the value, under its lease or in a function under `aio.call`. Giving it again is one reader too many.
A miss would be wrong if the holder is then cancelled or gives its read back, which cannot be known before the call ends. `python/blocking_get_fails_beside_a_function_that_has_the_value` shows it.

**Cost.** A task whose lease's read has been used by such a call gets `LeaseInvalid`. Before, the call was `Unavailable`.
A stopped call reads again. A call that waits for a lease of its own process runs Python at each attempt.

**Tests.** `python/get_waits_for_a_lease_whose_task_it_holds_up`, `python/blocking_get_fails_beside_an_awaited_get`, `python/blocking_get_waits_for_awaited_reads_of_any_client`.

## Faults of the first form

A model tester found these.

| Fault | Now | Test, in `python/` |
|---|---|---|
| A lease gave its read up for good, even to a call that read only a header | It lends it | `call_that_uses_no_read_ends_another_tasks_lease` |
| Only one lease on an object made way, and only a task's first waiter was seen | Each does, once the last one's read is taken | `second_get_waits_for_a_lease_that_it_holds_up` |
| A stopped batch called `allocate` again | It keeps its buffers | `suspended_batch_allocates_twice` |
