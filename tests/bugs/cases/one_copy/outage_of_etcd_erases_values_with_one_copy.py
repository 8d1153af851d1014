"""A node is paused for about a second, and is marked down. etcd then fails for longer than
--rejoin-wait, and keeps its data. The node runs throughout that outage, in reach of all the others.
As etcd returns, the editor counts the outage as the node's absence, and gives up its kept values
with copies=1. It races with the node's registration, so up to four nodes are tried in turn.
In the control etcd is back within the wait.
"""

import time

from tests.bugs import rig

from . import _stored

WAIT = 8
cluster = rig.Cluster(4, 32, rejoin_wait=f"{WAIT}s", **rig.LEAN)
for number, node in reversed([*enumerate(cluster.nodes)]):
    values = _stored.store_on(cluster, number)
    paused = time.monotonic()
    node.pause()
    rig.until(
        lambda: any(f"at {node.address} is down" in each.logged() for each in cluster.nodes),
        WAIT / 2,
        "the node's failover",
    )
    cluster.etcd.kill()
    node.resume()
    away = time.monotonic() - paused
    time.sleep(1 if rig.CONTROL else WAIT + 1)
    cluster.etcd.start()
    fates = _stored.fates(cluster, values)
    if fates["whole"] < len(values):
        break
rig.verdict(fates["whole"] < len(values), f"after a pause of {away:.1f} s: {dict(fates)}")
