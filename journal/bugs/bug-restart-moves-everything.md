# A clean restart sent a node's data to full nodes, which evicted

**Found by** model testers of the cluster's core and of the operator's tools. Stopping five nodes in turn and starting them lost 7% to 15% of the
plain objects, with no put. A rolling restart with one copy lost 22%. Kept objects filled the other nodes and stayed `Unavailable`.

**Cause.** Once every copy of a partition is down, a fresh chain takes its puts. A holder that returned could only be restored into that chain,
so it sent away all that it had, and was later sent it back.

**Fix.** The small thing is merged into the large one (`src/control/stand_ins.cc`). When every layer has a holder up, the chain's copies agree
to stop serving, and become a layer. The oldest layer's holder becomes the head, and the others are merged into it by version, as after a loss.
The map records the term in which the oldest layer was made, so newer keys are served as they arrive. No joiner is filled meanwhile if
an old copy can rejoin. The last layer of a merge leaves no tombstone for a key that the head lacks, since it may have more than the head has slots.

**Wrong guess.** That only the newer layers could give the head an entry of that term or later. A removed prefix from a stand-in turned the head's old value
into such a tombstone, and the key missed until its newer value came. The simulator found that in 2 of 800 seeds. That tombstone now stays hidden
(`Marks.AMarkFromAStandInGivesNoMissBeforeTheMergeHasEnded`).

**A bug of the fix,** found by reading it. A holder with no room for the newer kept values stayed stuck, and its older keys could not be read to make
room. After 3 s such a partition now moves to a member that has room, as in a drain (`Planner.AMergeMovesOffAHolderThatHasNoRoomForIt`,
`RollingRestart.EveryKeyComesBackThoughANodeHasNoRoomForWhatItMissed`). That needs members with no part in it yet. For a cluster too small to have them,
see [the merge that had no room](bug-merge-had-no-room.md).

**Tests.** `Planner.NoDataIsSentToStandInsAfterEveryNodeHasStoppedInTurn` and `RollingRestart.WithOneCopyMovesOnlyWhatWasWrittenMeanwhile`.
The simulator makes such a merge about once a seed.

**Cost.** Calls on those partitions wait for three edits of the map. Their old keys stay `Unavailable` until what was written meanwhile has been sent,
where before they were fetched on demand. If the returned node is lost for good within that time, beyond what `--copies` covers, the newer keys
that had not reached the chain go with it.

**Not built.** Holding the fresh chain back for `--rejoin-wait` would stop puts for a minute. Reviving the holder only if the chain is empty
would help only an idle cluster.
