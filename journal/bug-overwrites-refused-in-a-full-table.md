# Overwrites are refused while readers hold old versions in a full table

**Found by** a model tester.

**How it showed.** 1,000 of 2,000 overwrites were `Full`.

**Cause.** Leased versions need slots, and a shard keeps only 32 for them.

**Open.** No fixed reserve bounds them, and nothing else was tried.

**Test.** `store/overwrite_refused_when_table_is_full` in `tests/bugs`, which is expected to fail.
