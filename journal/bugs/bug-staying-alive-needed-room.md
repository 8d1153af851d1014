# In a full job, ranks took each other for dead, and a dead publisher's shards stayed

**Found by** a model tester.

**How it showed.** Tiny items took the last bytes of a job's limit. Two live ranks that waited for room then each said that the other had gone. A killed publisher's shards held two thirds of the limit, and every later publish was `Full`.

**Cause.** A heartbeat overwrites its key, and the job paid for the new value before the old one went. A dead set may be freed only once a verdict has condemned it, and that is a put.

**Fix.** A full job borrows the room for a put of up to 4 KiB that gives it back. That is one which replaces an unleased kept value of at least its cost, or an empty verdict. A node lends a job at most the cost of 16 values of 4 KiB.

**Not chosen.** A reserve for all small puts would be filled by those tiny items. To condemn a set by removing its mark needs no room, but does not decide a race with a reader that confirms it. Only the verdict's `if_absent` does.

**Cost.** A job can be over its share by that much for a moment, or for good if a program puts verdicts' keys itself. A small put that its job refuses takes its shard's lock once more.

**Not covered.** A publish's other records are new keys, and need room as its shards do: `training/full_job_refuses_the_records_of_a_publish`. Nothing is lent while a save holds the job's old values. A job that is further over its share already gets no verdict in, and no overwrite while more than that loan is leased. A verdict still needs a slot in a full table.

**Still open.** A model tester found that on three nodes about 1% of such overwrites are `Full` if each follows a get of its key. That get's lease may still be held at a copy, but this is not confirmed, and no fix was tried. The case is `jobs/full_job_refuses_an_overwrite_after_a_get`.

**Tests.** `training/ranks_that_wait_for_room_take_each_other_for_dead`, `training/full_job_keeps_a_dead_publishers_shards` and `jobs/full_job_refuses_small_overwrites`.

## Why a publish's records have no whole fix

The index of a publish from an iterator is known only at its end, and has any size, since it holds the names and all values that are no arrays. So no room can be set aside for it at the start.
The older set must stay until the new one is whole, so its room cannot be used. A loan for it would have no bound, and would never come back after a first publish, which breaks the job's limit.
A bounded loan for small indexes, the manifest and the verdict would help some publishes, and use up the one that heartbeats need. It was not built.
