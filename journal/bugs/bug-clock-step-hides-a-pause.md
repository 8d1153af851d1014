# A pause and a step back gave stale reads

**Found by** a model tester of clocks.

**How it showed.** A node was stopped for 3 s and its `CLOCK_BOOTTIME` set back by as much. On waking it served some 200 overwritten values.

**Cause.** Its membership ran on that one clock, which no longer showed the pause.

**Fix.** `boot_time()` is now `CLOCK_MONOTONIC` plus the largest lead that `CLOCK_BOOTTIME` has ever had over it. That lead is the time spent suspended, so it cannot truly fall. If both clocks step back, time goes on from the last reading. Every use of time in nodes, agents and clients goes through it.

**Tests.** `SteadyTimeTest.CountsAPauseThatAStepBackHides`, and `tests/bugs/cases/clocks/paused_node_with_clock_step_serves_stale.py`.

**Cost.** Two readings of the vDSO's clocks in place of one.

**What it cannot do.** A pause that every running clock of the machine misses leaves no trace in the process. Only a confirmation for each read would cover that.
Adding half the skew bound to the fence wait would cover short ones, but would take 0.5 s of the 2 s that a failover is promised in. I did not try it.
Likewise, if both clocks step back and are later put right, the correction looks like a pause, and counts.
