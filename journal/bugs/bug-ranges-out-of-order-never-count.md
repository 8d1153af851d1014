# A value that was read in ranges, out of order, never counted

**Found by** a model tester of the fixes to `reads`.

**How it showed.** A `read_many` of a value's halves in reverse order left it to be read again.

**Cause.** A holding knew only how far it had been read from the start.

**Fix.** It keeps the ranges beyond that until they join up.

**Test.** `Claims.RangesAddUpToAWholeReadInAnyOrder`.

**Cost.** 16 bytes for each such range.
