# A stop of the cluster, node by node, brought consumed objects back

**Found by** a model tester of the operator's tools.

**How it showed.** A consumer released 200 `reads=1` objects after both of their copies had stopped. The other nodes stopped next. Once all were back, the 200 were delivered again.

**Cause.** The stand-ins took the client's report, and kept it [only in memory](bug-consumed-objects-return-in-a-merge.md).

**Fix.** Above a layer, a node notes each such read in its segment, as the tombstone of a key that spells it out. The next process takes the notes up again.

**Tests.** `ReadCounts.TheNextProcessOfAStandInKnowsOfReportedReads`, and the case `reads/restart_in_turn_forgets_reads_told_to_stand_ins`.

**Cost.** A slot for each such read, until the partition is whole. A node that starts with tombstones reads its slots once more.

**Not covered.** The word stays in memory alone for a key of over 970 bytes, or once tombstones take half of their room.

**Not chosen.** The client could report again until a complete copy had heard. That needs it to stay, and to be quicker than the next consumer.
