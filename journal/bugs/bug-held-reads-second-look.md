# Four more ways in which Python's reads were miscounted

**Found by** a model tester who attacked [the fix for reads that never counted](bug-returned-reads-never-count.md).

| How it showed | Cause | Fix |
|---|---|---|
| Workers that a function under `aio.call` had forked counted none of their reads. My fix had made this worse | The child inherited the thread's scope, which nothing would await | A fork clears it |
| On 3.11 under a profiler, a signal handler spun for ever as a get returned | The pending call added itself again, and 3.11 then never moves on | Only the reminder looks again, and an exit handler |
| A cancelled read under a lease wiped that lease's other reads | It forgot all that the lease had read | When its last open read ends, the lease keeps the ranges that reached a caller |
| `Client.release(token)` used up the reads of a function that was cancelled later | It was taken for a write | It is taken for a release |

**Tests.** In `python/tests/test_returning_reads.py`:
`test_a_child_that_an_awaited_function_forks_counts_its_reads`,
`test_a_handler_that_runs_under_a_profiler_as_a_get_returns_ends`,
`test_a_cancelled_read_leaves_another_of_the_same_lease_counted`, and the `release` case of
`test_a_cancelled_function_uses_none_of_its_reads`.

**Cost.** After a signal handler that raises nothing, a read counts up to 2 ms later.
