# A closing client spun while a task waited for a reply

**Found by** a model, with `simulate --parts --seed 3152` at 46871361, which aborted on its guard against busy loops.

**Cause.** An executor that stops wakes every parked task at each turn, and never slept. An interrupted renewal that was still reading its reply parked again each time. On a real clock that uses a core until the reply ends. The simulator's clock does not move meanwhile.

**Fix.** While tasks are parked, a stopping executor sleeps for up to 1 ms, or until a socket is ready.

**Test.** `Executor.DoesNotSpinWhileItStopsAndATaskStillWaits`. That seed was the test, until a new fault gave it another history.

**Cost.** Up to 1 ms for each time that a task parks during a close.
