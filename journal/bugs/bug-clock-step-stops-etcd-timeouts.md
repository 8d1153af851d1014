# After a step back of the wall clock, calls to etcd never timed out

**Found by** a model tester, on real processes.

**How it showed.** One follower of etcd went silent 5 s after a step of 2 minutes. Two sound nodes of five were taken out.

**Cause.** gRPC's timer threads sleep until a time on the wall clock.

**Fix.** A thread on the node's own clock cancels each call that is overdue. A silent connection was already made anew, which needs no timer.

**Tests.** `clocks/wall_clock_step_stops_etcd_timeouts`.

**Cost.** One thread, which wakes 20 times a second.
