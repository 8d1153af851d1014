# A take timed out while it dropped old steps

**Found by** a model tester of the work queues.

**How it showed.** `Unavailable` behind a million stale items, with `timeout=0.5`.

**Cause.** Neither dropping nor reading counted as progress.

**Fix.** Both do. A reply has the node's count of drops, so that drops which fail earn no time.

**Test.** `tests/bugs/cases/queue/take_times_out_while_dropping_old_steps.py`.
