"""A cluster of six with three copies has no etcd, and two nodes crash. That is fewer than --copies,
so the rest should go on serving stored keys. They can leave only one silent member out of their
vouching, and all stop. --control: one node crashes.
"""

# marks: open

import time

from tests.bugs import rig

cluster = rig.Cluster(6, 32, copies=3, **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(300)], 100)
editor = next(s["address"] for s in cluster.stats() if s["cluster"]["editor"])
others = [node for node in cluster.nodes if node.address != editor]

cluster.etcd.kill()
time.sleep(3)
for node in others[: 1 if rig.CONTROL else 2]:
    node.kill()
    time.sleep(3)
time.sleep(4)

counts = rig.tally(cluster.client(timeout=3), stored)
rig.verdict(counts["right"] < len(stored), f"{dict(counts)}")
