# A get that was cancelled before its client closed lost its objects

**Found by** a model tester of the clients.

**How it showed.** 640 of 640 unread `reads=1` objects were evicted.

**Cause.** The late grants were never released, and their expiry counted.

**Fix.** See [bug-unread-objects-evicted.md](bug-unread-objects-evicted.md), which also has the cost.

**Test.** `Claims.AGrantOrARenewalThatNoCallerGotUsesNoRead`.
