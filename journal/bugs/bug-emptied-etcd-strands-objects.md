# An emptied etcd stranded every object

- **Found by** model testers of the operator's tools and of failures in the field.
- **Showed** as a map that was never put back if etcd was lost during a repair, or if any node had stalled or restarted. After five minutes every call failed, and restarted nodes had to be wiped.
- **Cause:** only the map's author could put it back, from its memory, and only after every member had vouched as the same process with no edit in doubt.
- **Fix:** each node saves every map in its segment before it acts on it. Nodes that find no map vote by registering, promise in their segments to follow no other etcd, and the newest map is written
  1,024 epochs and 8 terms higher (`control/recovery.h`, `votes.h`). The vouching for "never edited" is gone.
- **Tests:** `control/recovery_test.cc`, `simulate --etcd-losses`, and `NoEtcd.ObjectsOutlastTheLossOfItsDataAndARestartOfEveryNode`.
- **Cost:** segment format 2 and record format 4; 2 MiB of each member's segment; one encoding of the whole map for each edit on each node. A cluster that is meant to start anew needs its segments wiped.
  If `copies` members or more are gone together with etcd, the rest may have to wait for `forget`: the missing ones may have taken the last writes.
- **Wrong guesses:** that the highest epoch is enough to store. When every node has restarted, nobody has the map that goes with it. And that any majority may go on: nodes that are stopped in turn under load
  leave a majority that has missed writes.
