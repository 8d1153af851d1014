# A stop of the cluster, node by node, brought consumed objects back

**Found by** a model tester of the operator's tools.

**How it showed.** A consumer released 200 `reads=1` objects after both of their copies had stopped. The other nodes stopped next. Once all were back, the 200 were delivered again.

**Cause.** The stand-ins took the client's report, and kept it [only in memory](bug-consumed-objects-return-in-a-merge.md).

**Fix.** Above a layer, a node notes each such read in its segment, as the tombstone of a key that spells it out. The next process takes the notes up again.

**Tests.** `ReadCounts.TheNextProcessOfAStandInKnowsOfReportedReads`, and the case `reads/restart_in_turn_forgets_reads_told_to_stand_ins`.

**Cost.** A slot for each such read, until the partition is whole. A node that starts with tombstones reads its slots once more.

**Long keys.** A note was at first no longer than a client's key, so reads of keys of over 970 bytes had none. A note is never sent, so it may be longer. It is padded if it would have
a page's size, and no range tombstone covers it, since that would send a remove of its key down the chain. The test is `LongestKeys`.

**Open.** The word stays in memory alone once tombstones take half of their room: `reads/stand_ins_short_of_room_forget_reads`. A drafted patch dropped that bound, and was not kept.
Notes go only when the partition is whole, so they could take the slots that its restore needs, and it would never end. A fix needs notes that take no slots, or that make way for a restore.

**Not chosen.** The client could report again until a complete copy had heard. That needs it to stay, and to be quicker than the next consumer.
