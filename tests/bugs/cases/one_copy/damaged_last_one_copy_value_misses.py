"""A node has one kept value with one copy, and its key is damaged in the segment. The restart drops
the entry, finds no entry left in any single partition, and so reports no damage for those. The
value then misses, and no loss is counted. --control: the node has a second such value.
"""

from tests.bugs import rig

from . import _held

cluster = rig.Cluster(3, 32, **rig.LEAN)
node = cluster.nodes[0]
values = _held.put_on(cluster, 0, 2 if rig.CONTROL else 1)
key = next(iter(values))
cluster.settle()

node.stop()
node.damage(key)
node.start()
view = cluster.settle()

fates = _held.fates(cluster.client(timeout=3), {key: values[key]})
if "whole" in fates:
    rig.missed_moment("the damage did not strike the key")
rig.verdict(
    fates != {"lost": 1} or not view["lost_single_partitions"],
    f"{fates}; lost_single_partitions {view['lost_single_partitions']}",
)
