# Without etcd, one death stopped a cluster of three

**Found by** a model that read the manual. With etcd down, one node of three is killed, and the other two stop answering.

**Cause.** A silent member is [left out of vouching](../cluster/failure-detection.md#with-one-member-silent) only among four or more.

**Tried, and at first undone.** With `kFewestToLeaveOneOut` at 3, the case passed, and so did the controller's tests and 1,500 simulated seeds. But when two of three nodes crashed
while etcd was up, a new node could not join for 5.5 minutes, and no put went through. The set-up of `etcd/writes_of_a_machine_lost_with_etcd_are_not_counted` showed it.

**Fix.** The same change. A lone member no longer admits a stranger at any size, so that objection had lapsed. One member is now also left out while others are down, if together they are fewer than `copies`.

**Cost.** A node of three that restarts holds its first map back for 0.66 s, as in larger clusters.

**Tests.** `etcd/one_death_without_etcd_stops_three_nodes` and `ControllerTest.WithThreeCopiesOneIsLeftOutThoughAnotherIsDown`.

## What no design can add

To the nodes that have lost etcd, members that are dead look like members that are cut off with etcd. Firewalls refuse connections too, and a process that has ended may have been started again.
If those members are as many as `copies`, they can take writes. So one side must wait, and the guarantees promise service to the side with etcd.

| The rest stop or wait | Since otherwise |
|---|---|
| One is silent and `copies - 1` are down | It could readmit those, and overwrite what the rest still serve |
| Most members are down (`etcd/last_nodes_up_stop_with_etcd`, expected to fail) | Those could start at once. To hold them back would cost 5.5 minutes after each stop in turn whose last nodes were killed |
| Only a minority that was down starts, and waits 5.5 minutes | The majority may be serving on each other's word |

**Tried** for the second row: letting an outnumbered map be vouched for. The members that were down must then wait out `kOutsiderWait`, so three tests of `outsiders_test.cc` failed, among them
`AClusterWhoseLastNodesWereKilledStartsWithoutThem`. That only moves the outage, from a cluster that has lost most nodes and etcd to one that was merely stopped in turn. It was undone.
