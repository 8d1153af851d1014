"""Addresses are handed out anew, as by a pod network. A node with values of one copy restarts, and
a new node on another machine gets its old address. The first is written off at once for that. It is
back on its intact segment within seconds, at another address, and erases its values.
--control: the new node gets an address that no member had.
"""

import time

from tests.bugs import rig

from . import _held

cluster = rig.Cluster(3, 32, **rig.LEAN)
node = cluster.nodes[0]
values = _held.put_on(cluster, 0, 200)
cluster.settle()

node.stop()
stopped = time.monotonic()
address, node.settings["listen"] = node.address, rig.free_address()
cluster.add(wait=False, listen=rig.free_address() if rig.CONTROL else address)
time.sleep(4)
node.start(wait=False)
away = time.monotonic() - stopped
node.await_ready()
view = cluster.settle()

fates = _held.fates(cluster.client(timeout=3), values)
rig.verdict(
    fates != {"whole": len(values)},
    f"{fates} after {away:.0f} s away; the node started with {node.stats()['recovered_objects']} "
    f"objects; lost_single_partitions {view['lost_single_partitions']}",
)
