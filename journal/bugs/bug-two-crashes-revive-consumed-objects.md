# Two crashes within a failover revived consumed objects

**Found by** a model tester of the core.

**How it showed.** One copy was killed, a consumer read 200 objects at the other and closed, and that was killed 0.1 s later. The first came back first, and all 200 were delivered again.

**Cause.** Word of a last read was only in memory until it was heard. Either holder of a layer may be revived, and it then refilled the one that knew.

**Fix.** The write log has each last read, under the object's version. An old copy that is offered such a value says that it is gone. Until its partition is whole, a
copy that was revived from its segment asks the old copies before it serves a `reads` object from before its start.

**Tests.** `ReadCounts.TheNextProcessTellsOfALastReadThatNoCopyHadHeardOf` and `reads/two_crashes_revive_consumed_objects`.

**Cost.** Those objects are `Unavailable` while such an old copy is down, for up to its `--rejoin-wait`. Every key of a stopped chain [now waits](../cluster/reopening.md) for all of it.
While a copy serves reads without first telling the others, the one that is back cannot tell an unread object from one that was consumed at the other. So it must wait, or risk a second delivery.
A consumed object takes two entries of the write log, where it took one.

**A regression of this fix.** After an upgrade with one node still down, `reads` objects waited for a copy whose log, being an earlier release's, could not have answered.
`test_a_cluster_that_was_killed_under_load_keeps_what_it_acknowledged` showed it. The first process after an upgrade now asks nobody. So it misses a last read that the other copy
served under this release, if that copy started first and has crashed again.

**Not built.** A tombstone that stays until the word is heard would hold a slot after every read, and need sweeping after a restart.

**What remains.** If the copy that served the read stays away past its `--rejoin-wait`, and its reader has gone too, nothing knows of the read.
