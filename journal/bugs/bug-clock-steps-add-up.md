# Clock steps that were put right ended leases and a ttl early

**Found by** a model tester of clocks.

**How it showed.** With steps of 0.45 s back and forth, a kept object with `ttl=40` went after 36 s.

**Cause.** Each step back was dropped, and each correction believed.

**Fix.** [One clock for the process](bug-clock-step-hides-a-pause.md). A correction only restores the boot clock's old lead, so it adds nothing.

**Tests.** `SteadyTimeTest.GainsNothingFromStepsThatArePutRight`, and `tests/bugs/cases/clocks/corrected_clock_steps_end_ttl_and_leases_early.py`.
