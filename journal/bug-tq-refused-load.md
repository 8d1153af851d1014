# A refused load replaced the live job's samples

**Found by** a model tester of the clients and connectors.

**How it showed.** `tq.load_checkpoint` ended in `Full`. 13 of 24 live samples then read as the checkpoint's, and 11 were gone.

**Cause.** The job left its namespace, which removed it, before the copy was stored and the controller had loaded.

**Fix.** The copy is stored aside. The job moves just before the controller loads, moves back if that fails, and removes its old samples last.

**Tests.** `test_a_load_that_fails_leaves_the_job_as_it_was` in `python/tests`, and `tests/bugs/cases/transfer_queue/refused_load_swaps_the_live_samples.py`.

**Cost.** A load needs room for both sets of samples.
