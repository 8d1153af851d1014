# A read counted twice if its token was released during a renewal

**Found by** a model tester of the fixes to `reads`, by reading.

**How it showed.** In its test, a `reads=2` object was freed after one read.

**Cause.** The holding took the new token, and later released that as verified too.

**Fix.** Once its read has been told under a token, a holding takes no other.

**Test.** `Claims.AReadCountsOnceThoughItsTokenIsReleasedDuringARenewal`.

**Cost.** None.
