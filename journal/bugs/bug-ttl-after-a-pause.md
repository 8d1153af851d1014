# A paused node served objects past their ttl

**Found by** a model tester of replication.

**How it showed.** After a pause of 9 s, about 90 of 300 objects were served 9 s late.

**Cause.** A put lay in the paused copy's socket, and its `ttl` counted from when it was read. First attempts were spared the check for lateness, since their put is normally still waiting. This one had returned after the failover.

**Fix.** A copy whose membership has lapsed checks first attempts too. One whose membership is fresh is still in the chain, so the put is waiting for it.

**Tests.** `OneNode.ACopyThatWasPausedPastItsMembershipRefusesAFirstAttemptWithATtl`, and `tests/bugs/cases/clocks/ttl_outlives_its_end_after_a_pause.py`.

Checking every first attempt would have large values on slow links sent up to 16 times.
