# A restarted copy gave new items the step of cleared ones

**Found by** a model tester.

**How it showed.** A node was away for a `clear()`, and the same names were put as it rejoined. About 50 of 10,000 were later dropped by a `min_step` below their own step, or stayed unfinished.

**Cause.** An item's step and count of parts were folded in as parts came, and never worked out again as they went.

**Fix.** They follow from the parts that are there.

**Test.** The case `restarted_copy_gives_new_items_the_step_of_cleared_ones`.

**Cost.** 16 bytes of memory for each part.
