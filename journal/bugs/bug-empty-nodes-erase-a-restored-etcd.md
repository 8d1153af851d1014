# Empty nodes erased a restored etcd, and started a rival cluster

- **Found by** a model tester of the operator's tools. The fix for [a restored member of etcd](bug-restored-etcd-member-makes-two-editors.md) brought it in.
- **Showed** as 500 of 500 kept keys missing with no loss counted, when etcd had been restored under a new id and a rebooted machine started first.
- **Cause:** any node erased a map that had been written for another etcd, even one that had no map to put in its place. It then found etcd empty.
- **Fix:** a node with no map erases nothing. It waits for one that has a map, and says so.
- **Test:** `ControllerTest.EmptyNodesLeaveAnEtcdThatHoldsAnothersHeadAsItIs`.
- **Cost:** if every segment is gone too, the operator has to empty etcd.
