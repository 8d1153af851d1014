# A stop erased a drain that had been acknowledged

**Found by** a model tester of the operator's tools: `drain --undo` or `drain --no-wait` exited with 0, and had no effect after the next start.

**Cause.** The edit that stops a cluster did nothing else, but erased every order that it had read.

**Fix.** It obeys drains too. A `forget` stays in etcd, and `recover` reports success only once it sees the outcome.

**Tests.** `operator/stop_drops_an_acknowledged_drain_or_undo` and `Planner.ADrainIsObeyedThoughAStopComesInTheSameEdit`.
