# Closing a second TransferQueue client removed the job's samples

**Found by** a model tester of the connectors.

**How it showed.** The process that started the job made a client of its own, and closed or dropped it. 64 of 64 samples were gone.

**Cause.** The duty to clean up was keyed by controller and process, so whichever of the process's managers closed first did it.

**Fix.** The first manager made after the job's start, which is `tq.init()`'s, takes the duty for itself. It costs nothing.

**Tests.** `test_closing_a_second_client_removes_nothing` in `python/tests`, and `tests/bugs/cases/transfer_queue/closing_a_second_client_removes_all_samples.py`.
