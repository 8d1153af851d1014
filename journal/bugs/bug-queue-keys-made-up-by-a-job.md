# A job's made-up queue keys stopped repair, or could not be removed

**Found by** a model tester.

**How it showed.** A plain put of a long key in the form of a part left partitions one copy short for good. One in the form of a seal, with a step, made `remove_job` wait for ever.

**Cause.** A part's queue had no bound, so its seal's key could pass 1,024 bytes. And the false seal counted as a part of the item whose receipt was to go.

**Fix.** A key with too long a queue is no part. Only parts hold up the removal of a receipt, and a key that is not exactly its item's seal is removed as any other.

**Test.** The cases `one_put_of_a_job_stops_repair_for_good` and `one_key_makes_a_job_unremovable`.

**Cost.** None.
