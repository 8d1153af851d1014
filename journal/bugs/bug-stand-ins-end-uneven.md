# Stand-ins ended uneven, so one partition moved twice

**Found by** a model that judged changed tests: `Planner.ANodeThatOutstaysItsWaitIsReplaced` had been loosened to allow that move.

**Cause.** Each stand-in is the emptiest member that fits, and the last few partitions can already be on the emptiest.

**Fix.** The edit that adds them goes over them once more, and evens them out. The test requires no move again.
