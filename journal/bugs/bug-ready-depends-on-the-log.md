# The line `ready` could end a node or hold it up

**Found** by a model tester. A node whose log was on a full disk exited once it had caught up. One whose log was a full pipe ignored `stop`.

**Cause.** The main loop wrote the line with a call that blocks, and quits on an error.

**Fix.** It writes only when the output has room, and otherwise tries at its next turn.

**Tests.** `tests/bugs/cases/operator/node_exits_when_it_cannot_print_ready.py`, `tests/bugs/cases/operator/node_with_a_blocked_log_ignores_stop.py`.
