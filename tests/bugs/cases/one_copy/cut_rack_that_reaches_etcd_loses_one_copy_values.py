"""A rack of two loses its links to the other racks for longer than --rejoin-wait. Its nodes run all
along, and reach etcd, the clients and each other. The manual says that such a node's values with
one copy stay, however long it is left out. They are given up. --control: the cut ends within the
wait.
"""

import time

from tests.bugs import rig

from ..cluster._machines import Machines, cut, mend
from . import _held

WAIT = 15

cluster = Machines(6, 32, each=lambda i: {"rack": "abc"[i % 3]}, rejoin_wait=f"{WAIT}s", **rig.LEAN)
rack = [node for node in cluster.nodes if node.settings["rack"] == "c"]
values = {}
for node in rack:
    values |= _held.put_on(cluster, cluster.nodes.index(node), 100)
cluster.settle()

others = ", ".join(node.ip for node in cluster.nodes if node not in rack)
for node in rack:
    cut(node, f"ip saddr {{ {others} }} drop", f"ip daddr {{ {others} }} drop")
rig.fill(cluster.client(transport="tcp", timeout=5), [f"k{i}" for i in range(200)], b"x")
for node in rack:
    _held.await_down(cluster, node)
time.sleep(1 if rig.CONTROL else WAIT + 8)
for node in rack:
    mend(node)
view = cluster.settle()

fates = _held.fates(cluster.client(timeout=3), values)
rig.verdict(
    fates != {"whole": len(values)},
    f"{fates}; lost_single_partitions {view['lost_single_partitions']}",
)
