# Two waiting nodes started a new cluster in an emptied etcd, and the real members exited

- **Found by** a model's review, and shown by a model tester of clocks and of that review's suspicions.
- **Showed** as every running member exiting with 2, and 500 of 500 kept keys missing.
- **Cause:** a restarted node registered with no cluster, whatever its segment held, and another cluster's head was fatal to a running member.
- **Fix:** a node registers its segment's cluster, which holds off a first map. New nodes still cannot know, so a cluster that has stored nothing makes way when the old one's members have [voted](bug-emptied-etcd-strands-objects.md).
  A member with objects never exits for this.
- **Tests:** `ControllerTest.AClusterThatNewNodesHaveStartedInAnEmptiedEtcdMakesWay`, `NoEtcd.ASegmentOfAnotherClusterIsRefusedAndLeftAsItWas`.
- **Cost:** a segment of another cluster is refused only after 10 s if the cluster in etcd is empty or stopped. If both have objects, the operator has to choose.
- **Found on the way:** the simulator, with new nodes joining while etcd was emptied again and again, had the empty cluster put its own map back ahead of the real one's. It now waits for any cluster that has objects.
  That load leaves joins out, since the simulator keeps the history of one cluster only.
