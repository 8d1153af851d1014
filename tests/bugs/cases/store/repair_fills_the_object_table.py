"""Repair stops at 90% kept so that puts go on. It counts only bytes, so with small kept objects it
takes every slot of the survivors' tables, and all new keys are refused. --control: the same
share of *bytes* is kept, in large objects.
"""

import time

from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(
    3, 64, rejoin_wait="1s", **rig.FEW_THREADS
)  # The default table: 1,048,576 slots.
cl = cluster.client(timeout=20)
slots = 64 * MiB // 64
size, count = (
    (16384, int(0.72 * 1.5 * 64 * MiB / 16384)) if rig.CONTROL else (16, int(0.72 * 1.5 * slots))
)
for i in range(0, count, 2000):
    cl.put_many({f"k{j}": bytes(size) for j in range(i, min(count, i + 2000))}, keep=True)
rig.say(cluster.brief())


def probe(tag):
    return rig.tally_results(
        cl.put_many({f"{tag}{j}": b"x" * 16 for j in range(500)}, return_exceptions=True)
    )


if probe("before") != {"ok": 500}:
    rig.setup_failed("full before the fault")
cluster.nodes[0].kill()
for i in range(8):
    time.sleep(5)
    r = probe(f"after{i}/")
    rig.say(r, cluster.brief())
rig.verdict(r.get("ok", 0) < 450, f"plain puts of new keys, 40 s after one crash: {r}")
