"""Both holders of a group of kept keys stop, and more keys of the group are put on the other two
nodes. The holders come back. No node has room for both lots, so the old keys stay `Unavailable`.
--control: both lots fit on one node.
"""

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
tag, count = cluster.tags()(2, 3), 300 if rig.CONTROL else 600
stored = rig.keep_all(cluster.c, [f"{tag}old/{i}" for i in range(count)], 16 * rig.KiB)
for node in cluster.nodes[2:]:
    node.kill()
stored |= rig.keep_all(cluster.c, [f"{tag}new/{i}" for i in range(count)], 16 * rig.KiB)
for node in cluster.nodes[2:]:
    node.start(wait=False)
cluster.settles(40 if rig.CONTROL else 10)
counts = rig.tally(cluster.client(timeout=3), stored)
rig.allow_only(counts, "right", "Unavailable")
rig.verdict(counts["right"] < len(stored), f"kept keys: {dict(counts)}; {cluster.brief()}")
