"""After `leasehold stop`, two nodes of four start. They do not serve the keys of which they have
both copies. --control: three start.
"""

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
tag = cluster.tags()(0, 1)
stored = rig.keep_all(cluster.c, [f"{tag}{i}" for i in range(10)], 100)
others = rig.keep_all(cluster.c, [f"k{i}" for i in range(300)], 100)
cluster.stop()
for node in cluster.nodes[: 2 + rig.CONTROL]:
    node.start(wait=False)
counts = rig.tally(cluster.client(timeout=30), stored)
for node in cluster.nodes[2 + rig.CONTROL :]:
    node.start(wait=False)
cluster.settle()
counts += rig.tally(cluster.client(), others)
rig.verdict(counts["right"] < len(stored | others), f"kept keys: {dict(counts)}")
