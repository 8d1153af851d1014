"""With --copies 1 and segments, a clean rolling restart that waits for `ready` throws away most of
the cache.

Three nodes are 85% full of plain objects. Nothing is put afterwards. Each node in turn gets
SIGTERM and starts again at once.
--keep: the objects are keep=True. They stay, but many are Unavailable long after the restarted
node has said `ready`.
--two-copies: the default two copies, on four nodes. All are killed. Two start again at once, and
two 8 s later.
--control: all are stopped together and started together.
"""

import sys
import time

from tests.bugs import rig
from tests.bugs.rig import MiB

KEEP = "--keep" in sys.argv
TWO = "--two-copies" in sys.argv
cluster = (
    rig.Cluster(4, 64, **rig.FEW_THREADS)
    if TWO
    else rig.Cluster(3, 64, copies="1", **rig.FEW_THREADS)
)
c = cluster.client(timeout=3)
keys = [f"k{i}" for i in range(int((2 if TWO else 3) * 64 * MiB * 0.85 / 8000))]
c.put_many({k: bytes(8000) for k in keys}, keep=KEEP)
if not all(c.contains_many(keys)):
    rig.setup_failed("the objects did not fit")
for group in [cluster.nodes] if rig.CONTROL or TWO else [[node] for node in cluster.nodes]:
    for node in group:
        node.process.kill() if TWO else node.process.terminate()
    for node in group:
        node.process.wait()
    for node in group:
        time.sleep(8 if TWO and not rig.CONTROL and node is group[2] else 0)
        node.start(wait=False)
    if not all(node.is_ready() for node in group):
        rig.setup_failed("a node did not say ready")
    cluster.settles(8)
    rig.say("restarted", [node.host for node in group], cluster.brief())
found = rig.tally_results(c.contains_many(keys, return_exceptions=True))
free = [round(100 * s["free_bytes"] / s["memory_bytes"]) for s in cluster.stats()]
rig.verdict(
    found.get("ok") != len(keys),
    f"{len(keys) - found.get('ok', 0)} of {len(keys)} objects unreadable after the restart: "
    f"{found}; free memory {free}%",
)
