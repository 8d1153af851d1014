# A rollback erased the job, and then was `Full`

**Found by** a model tester.

**How it showed.** It took a node that was down, a lowered limit, a crashed reader's leases or spent `reads` objects. Up to all of the job's kept keys were lost.

**Cause.** The client estimated what a removal would free, from the heads' keys. It credited copies that did not exist, leased objects and evictable ones, and a job's room stopped at 0.

**Fix.** Each node walks its own copies of the prefix and says what removing them would free. Room that leases or snapshots hold is waited for, before anything is removed. The first fix counted items' receipts, which no removal takes: see the case `rollback_counts_receipts_as_room`.

**Tests.** The cases `rollback_with_a_node_down_erases_the_job`, `rollback_over_a_lowered_limit_erases_the_job`, `rollback_after_a_readers_crash_erases_the_job`, `rollback_counts_spent_objects_twice` and `test_a_rollback_waits_for_a_reader_before_it_removes`.

**Cost.** A rollback that needs a dead reader's room waits for its leases, 30 s by default.
