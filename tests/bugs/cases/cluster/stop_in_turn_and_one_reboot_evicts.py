"""Four nodes that are 88% full of plain objects are stopped cleanly, 0.3 s apart. The last machine
reboots, and all start together. Objects are evicted with no put, though everything fits as before.
--control: the nodes are stopped together.
"""

import signal
import time

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
stored = {f"k{i}": rig.padded(f"k{i}", 4096) for i in range(7200)}
cluster.c.put_many(stored)
for node in cluster.nodes:
    node.send(signal.SIGTERM)
    time.sleep(0 if rig.CONTROL else 0.3)
for node in cluster.nodes:
    node.process.wait()
cluster.nodes[-1].lose()
for node in cluster.nodes:
    node.start(wait=False)
cluster.settle()
counts = rig.tally(cluster.client(), stored)
rig.allow_only(counts, "right", "missing")
rig.verdict(counts["right"] < len(stored), f"{dict(counts)}")
