# A C++ taker inside a `catch` block set untried items aside

**Found by** a model tester.

**How it showed.** A trainer that resumed from its handler handed back short batches untouched, and each counted.

**Cause.** Any exception in hand was taken for the batch's failure.

**Fix.** Only one that is newer than the take is, as in Python.

**Test.** The case `cpp_short_batch_in_a_catch_block_counts`.

**Cost.** None.
