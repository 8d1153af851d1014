# A restart during a refill left copies missing

**Found by** a model tester.

**How it showed.** Four nodes were 94% kept. One came back empty, and another restarted on its segment during that refill. The first filled up, and some partitions kept one copy.

**Cause.** The editor does not wait for a member that goes down if a new node has just come, since that may be its replacement. It took the empty node for one, though that had come for its own predecessor.
So the restarting node's copies were made anew at once, mostly on the empty node, which then had no room for its own.

**Fix.** A node that is still to inherit copies replaces no other (`planner/members.cc`).

**Test.** `cluster/restart_during_a_refill_strands_copies`.
