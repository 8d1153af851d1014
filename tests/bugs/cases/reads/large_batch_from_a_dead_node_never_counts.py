"""A consumer leases and reads 60,000 reads=1 objects, and one node is killed before it releases
them. Only the last 8,192 of that node's are reported to the other copies, and the rest are
delivered again. --control reads 12,000, so that no node grants more than that.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 64, **rig.LEAN)
node = cluster.nodes[0]
keys = [f"rollout/{i}" for i in range(12000 if rig.CONTROL else 60000)]
rig.fill(cluster.c, keys, bytes(50), reads=1)

consumer = cluster.client(transport="tcp")
leases = consumer.lease_many(keys)
consumer.read_many(leases, [bytearray(50) for _ in keys])
granted = sum(lease.node == node.address for lease in leases)
node.kill()
consumer.release_many(leases)
cluster.until(lambda view: not all(member["up"] for member in view["members"]))
consumer.contains_many([f"other/{i}" for i in range(20)])
time.sleep(3)
again = rig.tally(cluster.client(), dict.fromkeys(keys))["came back"]
rig.verdict(again, f"{again} consumed objects were delivered again; that node granted {granted}")
