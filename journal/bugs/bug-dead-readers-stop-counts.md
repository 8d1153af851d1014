# Dead readers stopped an object's counts

**Found by** the model that designed the [list of counts](../replication/listing-the-counts.md#readers-say-that-they-have-heard), by reading.

**How it showed.** After 4,096 readers had died between a count and their word that they had heard, each get of that object took its whole `timeout`, and the object outlived its last read.

**Cause.** Their ids stayed in the tally for ever, and a count that could not be listed was refused.

**Fix.** A count that has been refused for 2 s says so. If the list is still full, the head gives up the ids that were there before that count's grant. One entry stands for them all, with the highest of their versions.
A count that may have been taken already, and is older than that entry, is not added again. The entry is an ordinary one, so no format changes, and a restart or a fill keeps it. The reader keeps the time.
A later copy with less room than its head gives up its oldest ids at once. It used to refuse the tally, which kept those very readers from hearing.

**What no fix can remove.** A reader whose count was lost unanswered, and that stays silent while the list is given up, is not counted. The entry above shows that no bounded list is exact unless it makes others wait for ever.

**Cost.** One get in each listful of dead readers takes 2 s.

**Tests.** `reads/dead_readers_stop_an_objects_counts` and `ReadCounts.AReadThatHasWaitedTakesThePlaceOfSilentReadersWhoAreNotAddedAgain`.
