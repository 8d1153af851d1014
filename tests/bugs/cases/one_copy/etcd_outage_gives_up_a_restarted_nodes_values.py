"""A node with values of one copy crashes, and is started on its segment 2 s later. etcd is out of
service by then, for longer than --rejoin-wait and far less than the five minutes that nodes bear.
The editor counts that time against the node, which could not register. When etcd answers again, it
gives the node's values up, and the node erases them. --control: etcd is back within the wait.
"""

import time

from tests.bugs import rig

from . import _held

WAIT = 20

cluster = rig.Cluster(4, 32, rejoin_wait=f"{WAIT}s", **rig.LEAN)
editor = next(s["address"] for s in cluster.stats() if s["cluster"]["editor"])
number = next(i for i, node in enumerate(cluster.nodes) if node.address != editor)
node = cluster.nodes[number]
values = _held.put_on(cluster, number, 200)
cluster.settle()

node.kill()
killed = time.monotonic()
_held.await_down(cluster, node)
time.sleep(1.5)
cluster.etcd.kill()
node.start(wait=False)
rig.say(f"the node runs again, {time.monotonic() - killed:.1f} s after its crash")
time.sleep(5 if rig.CONTROL else WAIT + 2)
cluster.etcd.start()
node.await_ready()
view = cluster.settle()

fates = _held.fates(cluster.client(timeout=3), values)
rig.verdict(
    fates != {"whole": len(values)},
    f"{fates}; the node started with {node.stats()['recovered_objects']} objects; "
    f"lost_single_partitions {view['lost_single_partitions']}",
)
