# A page of zeros in a segment lost keys on both copies

**Found by** a model tester, on real processes.

**How it showed.** With 4 KiB of one node's partition states zeroed, 57 of 4,000 kept keys missed after a peer's restart, and nothing was logged. A lone node kept keys `Unavailable` that `recover` could not open.

**Cause.** The check of zeros was zero, and such a state means that the copy is void. Zeros in the place of the mark that says that a segment has checks turned them all off.

**Fix.** A partition's numbers are never all zero, so zeros are damage. The first start gives an earlier release's unused partitions a horizon of 1. A segment with tables of format 3 and no mark is refused.

**Tests.** The `zeroed_page_*` cases, and `DamagedState` in `src/store`.

**Zeros from before that first start** look like an unused partition. But a copy is erased before its numbers are, so that start takes zeros for damage where the partition has entries.

**Cost.** Such zeros still pass if the segment is from before there were checks. Another sum for zeros was rejected, since the last release would take it for damage and mark the segment.
