"""No fault. 48 nodes are given small kept objects until a put is `Full`. Placement ignores shards,
so one of a node's 32 gets over twice its part of the partitions, and the first refusal comes with
no node at half of `--max-objects`. --control has three nodes.
"""

# marks: cores=2

import itertools

from tests.bugs import rig

NODES, MOST = 3 if rig.CONTROL else 48, 65536
cluster = rig.Cluster(NODES, 16, max_objects=MOST, suspect_after="5s", **rig.LEAN)
for first in itertools.count(0, 2000):
    if rig.fill(cluster.c, (f"rollout/{first + i}" for i in range(2000)), b"x", keep=True):
        break
fullest = max(each["objects"] for each in cluster.stats()) / MOST
rig.verdict(fullest < 0.6, f"a put was refused with the fullest node at {fullest:.0%} of its table")
