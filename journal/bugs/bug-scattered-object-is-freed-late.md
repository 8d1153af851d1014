# An object in very many pieces was freed late

**Found by** a model tester.

**How it showed.** A value of 1 GiB lay in 131,072 pieces. A put that waited for its memory got it long after the 5 ms.

**Cause.** Every piece went into the arena's trees before any could be used.

**Fix.** From 4,096 pieces on, they go on a pile that counts as free. An allocation sorts in as much as it needs, and the timer the rest.

**Still open.** The record is still checked and copied, which takes time for each piece. The case's median was 2.8 ms in one run and 7.1 ms in another, on a busy machine. With 786,432 pieces, which the case now has, it is 13.5 ms on an idle one.

**Tests.** `Arena.AScatteredValueIsFreeAtOnceAndIsSortedInOnlyAsItIsNeeded`, and `store/scattered_object_is_freed_late`, which is open.

**Cost.** One more load in each allocation.
