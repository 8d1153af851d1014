# Root could not wipe a node's segment

**Found by** a model tester, on real processes.

**How it showed.** `wipe` as root said that the file belongs to another user.

**Cause.** It shared the check of `serve`.

**Fix.** Root may wipe any user's segment. The lock and the magic number are still checked.

**Tests.** `root_cannot_wipe_a_nodes_segment`.

**Cost.** None.
