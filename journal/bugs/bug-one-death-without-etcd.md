# Open: without etcd, one death stops a cluster of three

**Found by** a model that read the manual. With etcd down, one node of three is killed, and the other two stop answering.

**Cause.** A silent member is [left out of vouching](../cluster/failure-detection.md#with-one-member-silent) only among four or more.

**Tried, and undone.** With `kFewestToLeaveOneOut` at 3, the case passed, and so did the controller's tests and 1,500 simulated seeds. But when two of three nodes crashed
while etcd was up, a new node could not join for 5.5 minutes, and no put went through. The set-up of `etcd/writes_of_a_machine_lost_with_etcd_are_not_counted` showed it.

**No design has both.** Cut A and B off from C and etcd. To A and B, that is etcd's outage and C's death. To C, it is two deaths. If A and B go on, and C takes writes with a new node,
A and B serve old values. So one side must wait. The present choice serves the side that has etcd, which is what the guarantees promise. From four nodes on, the other is chosen, since so many deaths are the rarer fault.

**Test,** expected to fail: `etcd/one_death_without_etcd_stops_three_nodes`.
