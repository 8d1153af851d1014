# `get` and `queue take` used up what never reached the disk

**Found** by a model tester. Both exited with 0 on a disk that failed its writes.

**Cause.** The file was renamed with no `fsync`.

**Fix.** The file, also a redirected standard output, and then its folder are flushed before the read counts. Each command now waits for the disk.

**Tests.** `tests/bugs/cases/operator/take_to_a_failing_disk_loses_the_item.py`.
