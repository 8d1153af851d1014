"""After `leasehold stop`, five nodes are started in turn, each well within --rejoin-wait of the
last, as the manual allows. One new node is started among them. Its arrival ends the wait for a
member that has yet to start, whose values with one copy are then timed from the first node's start,
and are given up. --control: there is no new node.
"""

import time

from tests.bugs import rig

from . import _held

WAIT = 12

cluster = rig.Cluster(5, 32, rejoin_wait=f"{WAIT}s", **rig.LEAN)
members, values = list(cluster.nodes), {}
for number in range(len(members)):
    values |= _held.put_on(cluster, number, 40)
cluster.settle()
cluster.stop()

for number, node in enumerate(members):
    node.start(wait=False)
    if number == 1 and not rig.CONTROL:
        cluster.add(wait=False)
    time.sleep(WAIT * 0.6)
view = cluster.settle()

fates = _held.fates(cluster.client(timeout=3), values)
rig.verdict(
    fates != {"whole": len(values)},
    f"{fates}; lost_single_partitions {view['lost_single_partitions']}",
)
