# A release gave up after 0.1 s

**Found by** a model, by reading.

**How it showed.** One release had waited its whole `timeout` for a paused node. The next gave false after 0.1 s, though the node woke 1 s later.

**Cause.** After one wait in vain, all older leases of that node had one brief attempt, lest a thousand that are dropped in turn each wait a `timeout`.

**Fix.** That holds only for leases that have expired, and so no longer keep other readers away. Any other waits its whole `timeout`.

**Rejected.** No shortcut at all. To drop a list of a thousand leases from a dead node would take hours, in a destructor that nothing interrupts.

**Cost.** Releases in turn at a dead node can take the TTL plus one `timeout` in all, not one `timeout`. So can the counts of an event loop's tasks.

**Tests.** `reads/release_gives_up_early_after_an_outage`, `CountsTest.AnOutageExcusesOnlyOlderLeasesThatHaveExpiredAndOnlyWhileItLasts`.
