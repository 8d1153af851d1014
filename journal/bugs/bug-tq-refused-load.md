# A refused load replaced the live job's samples

**Found by** a model tester of the clients and connectors.

**How it showed.** `tq.load_checkpoint` ended in `Full`. 13 of 24 live samples then read as the checkpoint's, and 11 were gone.

**Cause.** The job left its namespace, which removed it, before the copy was stored and the controller had loaded.

**Fix.** The copy is stored aside. The job's calls are held off while the controller loads. It moves once that has succeeded, and removes its old samples last.

**Tests.** `test_a_load_that_fails_leaves_the_job_as_it_was` in `python/tests`, and `tests/bugs/cases/transfer_queue/refused_load_swaps_the_live_samples.py`.

**Cost.** A load needs room for both sets of samples.

At first the job moved before the controller loaded, and moved back on failure. A second model tester showed that a put which saw that move took its rows back, though they had replaced confirmed ones (`failed_load_loses_workers_samples.py`).
