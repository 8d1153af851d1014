# A dead joiner replaced a live copy of an empty partition

**Found by** the simulator. A loss was then counted, though no key was lost.

**Cause.** A fill with nothing to send ends without a word from the joiner.

**Fix.** A node lists the copies that it is joining in its registration, with their terms. The editor takes none as in sync without that.
A joiner that dies after saying so is a copy like any other.

**Test.** `Planner.AJoinerThatHasNotHeardOfItsCopyReplacesNone`.

**Cost.** A joiner writes its registration once for each map that changes its copies.
