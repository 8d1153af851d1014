"""Plain objects fill the nodes, which have evicted. Nothing more is put. A rolling restart on
segments loses objects that were readable just before it. --control fills the nodes to 90% only.
"""

from tests.bugs import rig

cluster = rig.Cluster(5, 16, **rig.LEAN)
keys = [f"plain/{i}" for i in range(9000 if rig.CONTROL else 20000)]
rig.fill(cluster.c, keys, bytes(4000), batch=200)
there = [key for key, found in zip(keys, cluster.c.contains_many(keys), strict=True) if found]
for node in cluster.nodes:
    node.stop()
    node.start()
cluster.settle()
gone = cluster.c.contains_many(there).count(False)
rig.verdict(gone, f"{gone} of {len(there)} readable objects were gone after a rolling restart")
