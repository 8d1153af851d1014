# After a restart, a ttl outlived its end by all earlier clock steps

**Found by** a model tester of clocks.

**How it showed.** After ten steps back of 0.45 s and a restart, an object with `ttl=3` was readable for 7.2 s.

**Cause.** Deadlines in the segment included the steps that the process had taken out, and the next process knew nothing of those.

**Fix.** The segment's `clock_offset`, which already carried the time namespace's offset, now follows them. The layout is unchanged.

Another change gave that field a check at the same time, and merged, the two made a node refuse its own segment after any step. A model tester found that; the test now checks the state too.

**Tests.** `SegmentClock.GoesOnInTheNextProcessFromTheStepsThatTheLastOneSaw`, and `tests/bugs/cases/clocks/ttl_outlives_its_end_after_steps_and_restart.py`.
