# Each new editor put a repair off again

**Found by** a model tester, on real processes.

**How it showed.** With `--rejoin-wait 10s` and a new editor every 6 s, a lost node was never repaired.

**Cause.** The wait was only on the editor's own timers.

**Fix.** The map has the wall-clock time at which the wait began, and a new editor starts its timer from that. It is cleared while no member runs. Fences still use only the editor's own clock.

**Tests.** `each_new_editor_puts_repair_off`.

**Cost.** An editor whose clock is ahead starts the repair early. Counting down in the map was rejected, since every client would follow those edits.
