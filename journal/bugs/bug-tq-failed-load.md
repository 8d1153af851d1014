# A failed load spoiled the next one

**Found by** a model tester of the connectors.

**How it showed.** The newest checkpoint had a truncated controller file, and the job fell back to an older one without storage. Sample `a` read as `z`.

**Cause.** A flag that said "the copy is loaded" outlived the failure, so the second load skipped its own samples.

**Fix.** There is no flag. The controller's load [does all the work](bug-tq-refused-load.md), with the copy that lies beside its file.

**Tests.** `test_a_load_that_fails_leaves_the_job_as_it_was` in `python/tests`, and `tests/bugs/cases/transfer_queue/failed_load_spoils_the_next.py`.
