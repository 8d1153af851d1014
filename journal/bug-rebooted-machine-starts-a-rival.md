# A rebooted machine starts a rival cluster, and one put keeps the real one out (open)

- **Found by** a model tester of the fix for [the emptied etcd](bug-emptied-etcd-strands-objects.md). Earlier releases have it too.
- **Shows** when every node is down, and `copies` nodes with no segments start first on an emptied etcd. A client follows them, kept keys miss, and its first put makes the real members exit. Their segments stay whole.
- **Cause:** neither those nodes nor the client can tell this from a cluster that is meant to be new, which clients must follow.
- **Not fixed.** The real members could displace a cluster whose nodes all have their members' addresses. But that throws away acknowledged writes, and its nodes would vouch for each other for five minutes more.
  Only a command that starts a cluster would remove the doubt, and every deployment would have to run it.
- **Remedy:** stop and wipe the new nodes, empty etcd again, and start the real members first.
- **Test:** `rebooted_machine_starts_a_rival_cluster` in `tests/bugs`, which is expected to fail.
