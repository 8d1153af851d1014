# A step back of a client's clock stopped its renewals

**Found by** a model tester of clocks.

**How it showed.** After a step of two TTLs, an open view was overwritten and 8 of 8 held items went to a second taker. A get with `timeout=2` took 22 s.

**Cause.** Clients kept deadlines on the raw clock. Only nodes took steps out, each part by itself.

**Fix.** [One clock for the process](bug-clock-step-hides-a-pause.md).

**Tests.** `SteadyTimeTest`, and `tests/bugs/cases/clocks/client_clock_step_back_stops_renewals.py` with `client_clock_step_back_stretches_timeout.py`.
