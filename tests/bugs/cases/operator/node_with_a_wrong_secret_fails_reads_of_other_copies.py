"""One node of four is restarted with a wrong secret. It never joins, and the other copies serve
all keys. But a reader with the last map turns neither to those nor to the new map: its next gets
of that node's keys are `Unauthorized`. --control leaves that node stopped.
"""

# marks: open

import os
import time
from pathlib import Path

from tests.bugs import rig

right, wrong = (Path(rig.folder(), "secret") for _ in range(2))
right.write_text("r" * 32)
wrong.write_text("w" * 32)
os.environ["LEASEHOLD_SECRET_FILE"] = str(right)
cluster = rig.Cluster(4, 16, **rig.LEAN)
kept = rig.keep_all(cluster.c, [f"key/{i}" for i in range(400)], 100)
reader = cluster.nodes[1].client(timeout=3, transport="tcp")
rig.tally(reader, kept)
cluster.nodes[0].stop()
if not rig.CONTROL:
    cluster.nodes[0].start(wait=False, secret_file=wrong)
time.sleep(3)
counts = rig.tally(reader, kept)
stat = cluster.cli("stat").returncode
rig.verdict(counts["right"] < len(kept), f"{dict(counts)}; stat exited with {stat}")
