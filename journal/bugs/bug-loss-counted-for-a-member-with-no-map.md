# A loss was counted for a member that had never had a map

**Found by** the simulator.

**How it showed.** etcd and one machine were lost, and another member had restarted before it saw its first map. A loss was counted, though there was none.

**Cause.** Only the very process that the map lists could show that it had taken no write.

**Fix.** So can a later one whose segment has all of that process's progress.

**Tests.** `Votes.AMemberThatRestartedBeforeItSawAMapHasTakenNoWrite`. It was not shown on real processes.
