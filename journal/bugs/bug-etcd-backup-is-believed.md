# A restarted node believed a backup of etcd

- **Found by** a model's list of the limits that the documents admitted. The simulated cluster reproduced it.
- **Showed** as a node that served a copy which had since left its chain.
- **Cause:** a new process had nothing to compare etcd's map with, and epochs are given out again after a restore.
- **Fix:** each head has a lineage (`control/lineage.h`). A node erases a head that does not follow from its saved map, or that is behind a peer's, and [the nodes put theirs back](bug-emptied-etcd-strands-objects.md).
  If a node has gone on from the backup meanwhile, the map that most nodes' maps led to wins.
- **Tests:** `ControllerTest.ABackupOfEtcdIsNotBelieved`, `ANodeLearnsFromItsPeersThatEtcdHasGoneBack`, `ANodeThatHasGoneOnAloneFromABackupIsOverruled`.
- **Cost:** a node that starts, or has been out of touch, pings its peers before it goes on, which takes 0.5 s if one is silent.
- **What is left:** a node that was down since before the backup, and runs alone on it, has nothing that could tell it.
