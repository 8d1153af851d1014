# A save held all writes behind one slow put

**Found by** a model tester.

**How it showed.** Small puts took 3.1 s beside a put of 3.4 s, against 0.01 s with no save.

**Cause.** A partition was cut only with no write in flight, and the saver held the prefix again and again.

**Fix.** Writes in flight count as before the cut. Only their keys stay held, until they end.

**Tests.** The case `save_holds_writes_behind_a_slow_put`.

**Cost.** None.
