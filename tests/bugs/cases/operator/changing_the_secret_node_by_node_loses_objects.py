"""Changing the secret node by node loses objects, though the segments should keep them.

Five nodes are 85% full, and there is no put. Each restarts on its segment with the new secret, 3
s apart (none says `ready` until the end).
--keep stores kept objects instead of plain ones. --control restarts in the same way with the
same secret.
"""

import os
import sys
import time
from pathlib import Path

from tests.bugs import rig

for name in "ab":
    Path(f"/dev/shm/{name}").write_text(name * 32)
os.environ["LEASEHOLD_SECRET_FILE"] = "/dev/shm/a"
cluster = rig.Cluster(5, 48, secret_file="/dev/shm/a", **rig.LEAN)
nodes = cluster.nodes
keys = [f"k{i}" for i in range(int(5 * 48 * 256 / 2 * 0.85))]
stored = {k: rig.padded(k, 4096) for k in keys}
with cluster.client() as client:
    for i in range(0, len(keys), 500):
        client.put_many(
            {k: rig.padded(k, 4096) for k in keys[i : i + 500]}, keep="--keep" in sys.argv
        )
    if rig.tally(client, stored)["right"] != len(keys):
        rig.setup_failed("evicted already")
new = os.environ["LEASEHOLD_SECRET_FILE"] = f"/dev/shm/{'a' if rig.CONTROL else 'b'}"
for node in nodes:
    node.stop()
    node.start(wait=False, secret_file=new)
    time.sleep(3)
cluster.settles(200 if "--long" in sys.argv else 45)
rig.say(cluster.brief(), [n.is_ready(0) for n in nodes])
counts = rig.tally(cluster.client(timeout=1), stored)
rig.verdict(counts["right"] < len(keys), str(counts))
