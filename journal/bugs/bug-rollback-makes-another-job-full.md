# A rollback made another job `Full`

**Found by** a model tester, in [an earlier fix](bug-rollback-loses-room-to-waiting-puts.md).

**How it showed.** A job that held 1 MiB of its 40 had 20,919 puts refused during two rollbacks of another prefix.

**Cause.** Each put was paid for out of what was spare beside the load, and nothing came back. A node cannot tell whose room has become free.

**Fix.** A job's account can tell. The node notes what each job outside the load has been charged, and gives back whatever exceeds the most that it can still hold.

**Test.** `save/rollback_makes_another_job_full`.

**Cost.** During a load, each put with `keep` or `reads` reads every job's account.

**What stays.** Keys of no job, or of the job that is partly being loaded, get nothing back until the removal has ended. The case is `save/rollback_makes_keys_of_no_job_full`.
