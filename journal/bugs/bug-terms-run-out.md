# The end of a partition's terms aborted each editor

**Found by** a model that read the code.

**How it showed.** Not on real processes, which would need a million changes.

**Cause.** The planner asserted that a term fits in its 20 bits.

**Fix.** The editor warns from the last 65,000 terms on. It stores no map that needs one too many, and says so. Nodes go on serving, so jobs can be saved.

**Tests.** `ControllerTest.AnEditThatNeedsATermBeyondTheLastIsNotMade`.

**Open.** Such a cluster cannot fail over or admit a node, and must be founded anew. Versions have 64 bits and must rise, so more terms need [another layout](bug-versions-fall-after-a-rebuild.md#why-no-fix-keeps-the-promise). That was not tried.

No case shows it on real processes. A wall clock set far ahead leaves a new cluster 131,071 terms, which is still tens of thousands of restarts. The test above shows the missing failover.
