# One failed read stopped verl's generation for good

**Found** by a model tester. A node was away for 25 s, and every later sync failed.

**Cause.** verl does not repeat a sync, and the engine did not either.

**Fix.** The engine opens the stream again for the names that it has not given, until `sync_timeout`. This has run only with stand-ins for verl.

**Tests.** `tests/bugs/cases/weights/verl_sampler_gives_up_and_the_job_never_resumes.py`.
