# The end of a partition's terms aborted each editor

**Found by** a model that read the code.

**How it showed.** Not on real processes, which would need a million changes.

**Cause.** The planner asserted that a term fits in its 20 bits.

**Fix.** The editor warns from the last 65,000 terms on. It stores no map that needs one too many, and says so. Nodes go on serving, so jobs can be saved.

**Tests.** `ControllerTest.AnEditThatNeedsATermBeyondTheLastIsNotMade`.

**Open.** Such a cluster cannot fail over or admit a node, and must be founded anew. Versions have 64 bits and must rise, so more terms need [another layout](bug-versions-fall-after-a-rebuild.md#why-no-fix-keeps-the-promise). That was not tried.

`etcd/terms_run_out_and_no_node_fails_over` shows it on real processes, and is expected to fail. A proxy raises the terms in the nodes' votes, in the place of a million changes.

A way that keeps stored versions: multiply each term by 256, and give a term 36 bits of sequence. But a sequence number is at least its node's ticks, which pass 36 bits in 13 days, and would then reach into the next term.
So nodes and clients must first count ticks from the start of each term. That changes how every retry is judged, and no code for it was written.
