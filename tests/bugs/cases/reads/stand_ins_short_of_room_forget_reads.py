"""A consumer releases 3,000 `reads=1` objects of one partition after both of its copies have
stopped. The small stand-ins have room to note only 1,024 of those reads, and are stopped next. Once
all are back, the rest are delivered again. --control: there are 200 objects.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
tag = cluster.tags()(0, 1)
keys = [f"{tag}{i}" for i in range(200 if rig.CONTROL else 3000)]
cluster.c.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
consumer = cluster.client(transport="tcp")
leases = consumer.lease_many(keys)
if not all(lease and lease.read() == b"rollout" for lease in leases):
    rig.missed_moment("not all were leased")
for node in cluster.nodes[:2]:
    node.stop()
time.sleep(1)
consumer.release_many(leases)
time.sleep(2)
consumer.close()  # It waits for its last reports to be heard.
for node in cluster.nodes[2:]:
    node.stop()
for node in cluster.nodes:
    node.start(wait=False)
cluster.settle()
again = sum(each is not None for each in cluster.client().get_many(keys))
rig.verdict(again, f"{again} of {len(keys)} consumed objects were delivered again")
