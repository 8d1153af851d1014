"""A cluster with the default two copies is stopped cleanly, node by node, and started again.
Objects are gone.

Five nodes with segments are 85% full of plain objects. Nothing is put afterwards. Each gets
SIGTERM, half a second after the one before. All are then started together.
--keep: the objects are keep=True. The figure is how many are Unavailable 20 s after every node
has said `ready`.
--control: all get SIGTERM at once.
"""

import sys
import time

from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(5, 64, **rig.FEW_THREADS)
c = cluster.client(timeout=3)
keys = [f"k{i}" for i in range(int(5 * 64 * MiB * 0.85 / 2 / 8000))]
c.put_many({k: bytes(8000) for k in keys}, keep="--keep" in sys.argv)
if not all(c.contains_many(keys)):
    rig.setup_failed("the objects did not fit")
for node in cluster.nodes:
    node.process.terminate()
    if not rig.CONTROL:
        node.process.wait()
        time.sleep(0.5)
for node in cluster.nodes:
    node.process.wait()
for node in cluster.nodes:
    node.start(wait=False)
if not all(node.is_ready() for node in cluster.nodes):
    rig.setup_failed("a node did not say ready")
cluster.settles(20)
rig.say(cluster.brief())
found = rig.tally_results(c.contains_many(keys, return_exceptions=True))
free = [round(100 * s["free_bytes"] / s["memory_bytes"]) for s in cluster.stats()]
rig.verdict(
    found.get("ok") != len(keys),
    f"{len(keys) - found.get('ok', 0)} of {len(keys)} objects unreadable after a stop and a "
    f"start: {found}; free memory {free}%",
)
