"""One node has a longer --rejoin-wait than the others, as for planned work on it, and is stopped. A
new node then joins. The first one's values with one copy are given up after the other nodes' wait,
long before its own is over. --control: no node joins.
"""

import time

from tests.bugs import rig

from . import _held

cluster = rig.Cluster(
    3, 32, rejoin_wait="8s", each=lambda i: {"rejoin_wait": "10m"} if i == 0 else {}, **rig.LEAN
)
node = cluster.nodes[0]
values = _held.put_on(cluster, 0, 200)
cluster.settle()

node.stop()
stopped = time.monotonic()
_held.await_down(cluster, node)
if not rig.CONTROL:
    cluster.add(wait=False)
time.sleep(14)
node.start()
away = time.monotonic() - stopped
view = cluster.settle()

fates = _held.fates(cluster.client(timeout=3), values)
rig.verdict(
    fates != {"whole": len(values)},
    f"{fates} after {away:.0f} s of a wait of 600 s; "
    f"lost_single_partitions {view['lost_single_partitions']}",
)
