# A loader that woke erased another's finished rollback

**Found by** a model tester.

**How it showed.** A rollback was paused for 6 s as it removed. Another succeeded, and the first then removed 198,976 of its 200,000 keys.

**Cause.** The new lock was not looked at during the removal.

**Fix.** The removal checks the lock after each survey, and removes only the versions that it has surveyed. Puts that were about to be sent at the pause, up to eight batches, can still land.

**Tests.** The case `woken_loader_erases_a_finished_rollback`.

**Cost.** None.
