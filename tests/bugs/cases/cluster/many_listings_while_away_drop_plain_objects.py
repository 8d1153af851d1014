"""Plain objects fill the nodes, which have evicted. While one is away, a job lists over
1,024 other prefixes. Objects that it never asked for are lost, though nothing is put. --control
lists ten.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN | {"rejoin_wait": "10m"})
keys = [f"plain/{i}" for i in range(9000)]
rig.fill(cluster.c, keys, bytes(8192), batch=100)
there = [key for key, found in zip(keys, cluster.c.contains_many(keys), strict=True) if found]
client = cluster.client(timeout=30)
cluster.nodes[0].stop()
for step in range(10 if rig.CONTROL else 1100):
    client.list(f"other/{step}/")
cluster.nodes[0].start()
cluster.settle()
gone = cluster.c.contains_many(there).count(False)
rig.verdict(gone, f"{gone} of {len(there)} readable objects were gone after a restart")
