# A put of a job that was taken over became another sample

**Found by** a model tester of the connectors.

**How it showed.** The old job's put waited for room, which the new job's load then made. Sample `a` read as the old job's `z`, which had its index.

**Cause.** The owner was checked only before the put, and both jobs wrote the same keys.

**Fix.** Each load begins a generation, which is part of the keys that the job writes. A row of an earlier generation is read only if its [stamp](bug-tq-torn-sample.md) is the one that the controller recorded, or the checkpoint [trusts](bug-tq-save-beside-workers.md) that version. A put looks at the owner again afterwards, and takes itself back.

**Tests.** `test_a_put_that_lands_after_a_take_over_fails_and_replaces_nothing` in `python/tests`, and `tests/bugs/cases/transfer_queue/taken_over_job_still_writes.py`.

**Cost.** After a load, reads and clears name the keys of every generation. Checkpoints of `295c2d8` load unchanged (`transfer_queue_release_cases.py`).

The tester suggested an epoch in the row's header alone. That detects the late row, but only after it has replaced one that the new job had put.
