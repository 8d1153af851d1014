# A reader of deltas did not outlast a remove

**Found** by a model tester. One that had to fall back on the base got `Unavailable`.

**Cause.** It leased only the packs.

**Fix.** It leases the base too, for one more lease on each shard that it needs.

**Tests.** `tests/bugs/cases/weights/reader_of_deltas_does_not_outlast_a_remove.py`.
