# Cancelling many puts under `wait_for` held the loop

**Found by** a model tester.

**How it showed.** Before Python 3.12, cancelling 3,000 such puts, with another call after each, took 15 s of CPU in place of 0.3 s.

**Cause.** Each call that found a cancelled `wait_for` asked every write in progress whether it was under that one.

**Fix.** It walks down from the cancelled task, and asks only the writes that it finds there.

**Test.** `python/cancelling_many_wait_fors_is_quadratic`.
