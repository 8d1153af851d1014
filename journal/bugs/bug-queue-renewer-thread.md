# A thread that failed to start ended renewals for good

**Found by** a model's review.

**How it showed.** By reading: one failed start left the renewer marked as woken, with no task.

**Cause.** The thread was started after the first items had been leased.

**Fix.** It is started before a take asks for anything, and the take fails with `Unavailable` if it cannot be.

**Test.** `WorkQueue.ATakeThatCannotStartItsRenewerLeasesNothing`.
