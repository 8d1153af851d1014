"""One machine's wall clock is 2 minutes slow, and a rolling restart evicts plain objects.

Nodes are 85% full of plain objects, with no load. Each is stopped, and started on its segment 5 s
later. None should be repaired elsewhere, or be sent anything. --control: all clocks agree.
"""

import time

from tests.bugs import rig

from ._wall import WallClock

NODES = 4
clocks = [WallClock() for _ in range(NODES)]
cluster = rig.Cluster(NODES, 32, each=lambda i: {"clock": clocks[i]}, **rig.LEAN)
keys = [f"shard/{i}" for i in range(int(0.85 * NODES * 32 * rig.MiB / 2 / 4096))]
rig.fill(cluster.c, keys, bytes(4096), batch=100)
if not all(cluster.c.contains_many(keys)):
    rig.setup_failed("the objects did not fit")
for node, clock in zip(cluster.nodes, clocks, strict=True):
    # Nothing shows which node edits the map, so each is the slow one in its turn.
    clock.step(0 if rig.CONTROL else -120)
    node.stop()
    time.sleep(5)
    clock.step(0 if rig.CONTROL else 120)
    node.start()
    cluster.settle()
    missing = cluster.c.contains_many(keys).count(False)
    rig.say(node.host, missing, "missing;", [s["evictions"] for s in cluster.stats()], "evictions")
    if missing:
        break
rig.verdict(
    missing, f"{missing} of {len(keys)} objects were lost in a rolling restart with no load"
)
