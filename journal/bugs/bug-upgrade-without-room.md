# An upgrade on a full file system migrated the segment, and exited

**Found by** a model tester.

**How it showed.** The node exited for want of room for the cluster's map. The segment was of format 2 by then, so the earlier release could not start either.

**Cause.** The notes took their room at their first save, after the migration.

**Fix.** A member reserves their 2 MiB before it changes the format. If it cannot, it restores the file's length, and exits with that cause.
The tables are migrated later, so nothing else has changed. A node without etcd has no notes, and needs no room.

**Test.** The case `operator/upgrade_without_room_migrates_and_exits`.
