"""After `leasehold stop`, three nodes of five start early, and stop again. The other two then
start, and do not serve the keys of which they have both copies. --control: the three go on running.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(5, 16, **rig.LEAN)
tag = cluster.tags()(3, 4)
stored = rig.keep_all(cluster.c, [f"{tag}{i}" for i in range(10)], 100)
cluster.stop()
for node in cluster.nodes[:3]:
    node.start()
for node in [] if rig.CONTROL else cluster.nodes[:3]:
    node.stop()
for node in cluster.nodes[3:]:
    node.start()
counts = rig.tally(cluster.client(timeout=30 if rig.CONTROL else 5), stored)
rig.allow_only(counts, "right", "Unavailable")
rig.verdict(counts["right"] < len(stored), f"kept keys: {dict(counts)}")
