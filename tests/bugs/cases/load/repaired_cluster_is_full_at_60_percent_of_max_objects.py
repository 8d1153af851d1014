"""Four of 48 nodes are lost in turn, and their copies are repaired. The rest are given small kept
objects until a put is `Full`. Repair draws lots and ignores shards, so that comes early. Looks for
a refusal with no node at 66% of `--max-objects`. --control: no node is lost.
"""

# marks: open, racing, cores=2

import itertools

from tests.bugs import rig

NODES, MOST = 48, 65536
cluster = rig.Cluster(NODES, 16, max_objects=MOST, suspect_after="5s", rejoin_wait="0s", **rig.LEAN)
if not rig.CONTROL:
    for node in cluster.nodes[-4:]:
        node.lose()
        cluster.settle(120)
for first in itertools.count(0, 2000):
    if rig.fill(cluster.c, (f"rollout/{first + i}" for i in range(2000)), b"x", keep=True):
        break
used = sorted(each["objects"] / MOST for each in cluster.stats())
rig.verdict(used[-1] < 0.66, f"a put was refused with the nodes at {used[0]:.0%} to {used[-1]:.0%}")
