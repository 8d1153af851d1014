# A loader that woke erased another's finished rollback

**Found by** a model tester.

**How it showed.** A rollback was paused for 6 s as it removed. Another succeeded, and the first then removed 198,976 of its 200,000 keys.

**Cause.** The new lock was not looked at during the removal.

**Fix.** The removal checks the lock after each survey, and removes only the versions that it has surveyed. Puts that were about to be sent at the pause, up to eight batches, can still land.

**Tests.** The case `woken_loader_erases_a_finished_rollback`.

**Cost.** None.

## Its puts

**How it showed.** A proxy held a loader's batch while another rollback ran. All 200 keys then had the first save's values.

**Fix.** A load's writes take their ids from a range that its lock names. A head refuses them once that lock has ended or passed to another. That covers its removes and its mark too, so removes no longer name versions.
The ids travel down the chain and in reservations, which a new field of a put would not have.

**Test.** The case `held_up_loader_stores_over_a_later_load`.

Locks are in memory, and a restart before the loader woke broke that first fix. So the lock is checked before each attempt, and one that has lapsed is not renewed by a node that does not recall it.
At first that held for the rest of the load, which a later restart then ended. A model tester found it: `load_that_once_paused_fails_at_a_restart`.

A loader that was cut off, and not paused, needed [a further fix](bug-restart-forgets-loads-and-removals.md).
