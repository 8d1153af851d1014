# A refused `done(add=)` kept its earlier parts

**Found by** a model tester, on real processes.

**How it showed.** Fifteen attempts at parts of 2 and 12 MiB were all `Full`, and held the 30 MiB that came free meanwhile.

**Cause.** Each call stages its parts under a new id, and the head removes them only when the lease ends.

**Fix.** A call that is refused or interrupted removes what it has staged, unless its last part may have been stored. Having a later addition retire an earlier one on the head was rejected, since two racing calls could each retire the other.

**Tests.** `refused_additions_use_up_the_room_that_they_wait_for`.

**Cost.** None.
