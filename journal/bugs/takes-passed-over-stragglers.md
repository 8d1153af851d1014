# `stale="wait"` passed over stragglers in four ways

**Found by** a model tester, on real processes.

**How it showed.** With readers, 1 take in 100 passed an item that was being put. One reader's drop made the trainer pass an item that another was scoring. During joins, items were trained up to 9 steps late. A restarted trainer trained its last batch 61 steps late.

**Cause.** Only reservations were awaited. An item whose tickets were on their way, that was withheld in a handover, or that a dead taker held, was neither reserved nor ready.

**Fix.** A head also reports the lowest step of those three. A taker counts as gone once its connection has closed or it has missed a renewal, which ends no lease. Awaiting every taken item was rejected, since ranks that hold their batches would wait for each other. A reader that has given an item up is skipped, and no longer ends the wait. The missing part may be that reader's, so a reservation then counts only for a name that writers are known to put. A model tester found that case, and a taker whose connection a restarted head had not noted.

**Tests.** `take_passes_a_straggler_that_is_being_put_for_readers`, `one_readers_drop_makes_another_pass_a_straggler`, `take_for_stragglers_passes_items_that_change_heads`, `reserved_straggler_is_passed_over_after_another_readers_drop`, `trainer_that_dies_after_a_failover_has_its_batch_passed_over` and `restarted_trainer_trains_its_last_batch_far_too_late`.

**Cost.** Such a take waits out a handover, and up to a lease TTL after a taker's death.
