# A long-dead node put its old map back alone

- **Found by** a model tester of the fix for [the emptied etcd](bug-emptied-etcd-strands-objects.md), which brought it in.
- **Showed** as stale values from a node that had died when its cluster had two members, and started first on an emptied etcd.
- **Cause:** fewer than `copies` missing members were taken as proof that no later map had taken a write. But one member can take in new nodes, which the old map does not list.
- **Fix:** the rest go on without a member only if they are most of the members, or one of them has been running all along.
- **Test:** `ControllerTest.ANodeThatHasLongBeenDeadDoesNotPutItsMapBackAlone`.
- **Cost:** in a cluster of two, a restarted node waits for `forget` if the other is lost together with etcd. The simulator gives that order, in such clusters only.
- **What is left:** most members of an old map can still be wrong together, if all of them were dead while one went on with new nodes, and they come back first. The others overrule them if they are more.
