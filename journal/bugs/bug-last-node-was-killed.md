# A cluster whose last node was killed took 5.5 minutes to start

**Found by** a model, as what [the fix for a clean stop](bug-stopped-in-turn-does-not-start.md) left open. Two of three nodes were stopped, the third was killed, and the two were started again.

**Cause.** The map listed the third as up. It might have been cut off from etcd and serving on its own word, so the others could not edit the map.

**Fix.** Nobody vouches for a map in which fewer members are up than are down and hold data (`is_outnumbered`). A member that returns may edit such a map at once.
So an emptied etcd is not refilled by those few alone, since the others may have gone on. Without that rule, a test lost acknowledged writes.

**Tests.** `src/control/outsiders_test.cc`, and the case `operator/cluster_whose_last_node_was_killed_cannot_start`.

**Cost.** With most holders down, the rest stop as soon as etcd does, and wait for the others or for `forget` if it comes back empty.

**What no fix can end.** If at least half of the holders were killed, the rest still wait for one of those, for `forget`, or for 5.5 minutes. They cannot tell that from a cut behind which that half goes on.
A refused connection is no proof, since a firewall refuses too.

**Nor can a fix keep the last few serving without etcd, and keep this one.** Let two of three nodes be down, and the third lose etcd. It cannot tell an outage from a cut behind which the two have started again.
If it serves and they take writes at once, it gives old values. So either it stops, or they wait 5.5 minutes, which is the bug above. The first needs two faults, and ends when etcd is back.
`src/control/outsiders_test.cc` checks which side serves, and `etcd/last_nodes_up_stop_with_etcd` shows the cost.
