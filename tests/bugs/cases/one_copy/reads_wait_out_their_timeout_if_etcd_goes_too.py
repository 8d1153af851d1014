"""A node with values of one copy goes silent, and etcd is lost just after it is marked down. Looks
for a read that waits out its timeout, long after the 2 s in which the node may only be busy.
--control loses etcd 5 s later.
"""

import time

from tests.bugs import rig

from . import _values

cluster = rig.Cluster(4, 32, rejoin_wait="10m", **rig.LEAN)
node, values = cluster.nodes[3], _values.put_on(cluster, 3, 10)
reader = cluster.client(timeout=20)
reader.contains("anything")
logged = len(cluster.nodes[0].logged())
node.pause()
rig.until(lambda: f"{node.address} is down" in cluster.nodes[0].logged()[logged:], 30, "the mark")
time.sleep(5 if rig.CONTROL else 0)
cluster.etcd.kill()
time.sleep(5)
began, fates = time.monotonic(), _values.fates(reader, values)
took = time.monotonic() - began
rig.verdict(took > 10, f"{fates} after {took:.1f} s")
