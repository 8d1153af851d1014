# After a step back, SIGTERM did not end a node

**Found by** a model tester of clocks.

**How it showed.** After a step of 60 s, a stop took 52 s.

**Cause.** The etcd watch slept for a period less the time elapsed, which was negative.

**Fix.** [One clock for the process](bug-clock-step-hides-a-pause.md).

**Tests.** `SteadyTimeTest`, and `tests/bugs/cases/clocks/node_cannot_stop_after_clock_step.py`.
