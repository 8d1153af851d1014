# A release gave up after 0.1 s

**Found by** a model, by reading.

**How it showed.** One release had waited its whole `timeout` for a paused node. The next gave false after 0.1 s, though the node woke 1 s later.

**Cause.** After one wait in vain, all older leases of that node had one brief attempt, lest a thousand that are dropped in turn each wait a `timeout`.

**Fix.** That holds only for leases that have expired, and so no longer keep other readers away. Any other waits its whole `timeout`.

**Rejected.** No shortcut at all. To drop a list of a thousand leases from a dead node would take hours, in a destructor that nothing interrupts.

**Cost.** Releases in turn at a dead node can take the TTL plus one `timeout` in all, not one `timeout`. So can the counts of an event loop's tasks.

**Tests.** `reads/release_gives_up_early_after_an_outage`, `CountsTest.AnOutageExcusesOnlyOlderLeasesThatHaveExpiredAndOnlyWhileItLasts`.

## So does that of an expired lease (open)

**The attempt.** `release()` and `release_many()` were made to wait their whole `timeout`, and only a lease that is dropped kept the brief attempt. The case below passed.
But the consumer of `reads/restart_in_turn_forgets_reads_told_to_stand_ins`, which releases 200 leases in turn while both copies are stopped, then needed 200 timeouts, and was killed after 400 s. So it was undone.

No rule serves both: if such a loop is to end in a bounded time, some release must give up early. Its false is true, in that no node has confirmed the count, and the client goes on sending that.

**Test.** `reads/release_of_an_expired_lease_gives_up_early`, expected to fail.
