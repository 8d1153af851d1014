# Coroutines of one client passed each other's leases

**Found by** a model tester.

**How it showed.** While one task held a lease on a `reads=1` object, another task of the same client was given it too.
After [functions became readers](bug-two-functions-lease-one-object.md), a task could instead wait for a lease of its own until it was `Unavailable`.

**Cause.** A reader was known by an address, and nothing said which task a call was for. So any awaited lease was taken for everyone's.

**Fix.** Each thread and asyncio task has a number that is never used again. A call carries its caller's, whether it blocks, is awaited, or runs under `aio.call`.
The task that `wait_for` starts before Python 3.12 has its caller's too. Shared leases are gone.

**Cost.** A task under `gather` waits for its starter's lease, and a blocking call that holds the loop waits for another task's. Each call looks for a running loop.
Later fixes mended [waits for one's own lease](bug-program-waits-for-its-own-lease.md), [a frozen loop](bug-blocking-get-freezes-its-loop.md) and [a task given to `wait_for`](bug-task-under-wait-for-passes-a-lease.md).

**Tests.** `python/two_coroutines_both_lease_one_object`, `python/coroutines_of_one_client_pass_each_other`.
