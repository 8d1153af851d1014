"""The secret is changed as docs/operations.md says, but one machine of four keeps the old file,
and starts first. It says `ready` and stays a member. Some of the three that agree are never
ready, and clients get `Unauthorized` for keys that those hold. --control gives it the new secret.
"""

# marks: open

import os
import time
from pathlib import Path

from tests.bugs import rig

old, new = (Path(rig.folder(), "secret") for _ in range(2))
old.write_text("o" * 32)
new.write_text("n" * 32)
os.environ["LEASEHOLD_SECRET_FILE"] = str(old)
cluster = rig.Cluster(4, 16, **rig.LEAN)
kept = rig.keep_all(cluster.c, [f"key/{i}" for i in range(400)], 100)
cluster.c.close()
cluster.cli("stop").check_returncode()
for node in cluster.nodes:
    node.process.wait(30)
os.environ["LEASEHOLD_SECRET_FILE"] = str(new)
missed, *others = cluster.nodes
missed.start(wait=False, secret_file=new if rig.CONTROL else old).is_ready(10)
for node in others:
    node.start(wait=False)
end = time.monotonic() + 25
ready = [node.is_ready(end - time.monotonic()) for node in cluster.nodes]
counts = rig.tally(others[0].client(timeout=3), kept)
rig.verdict(not all(ready[1:]) or counts["right"] < len(kept), f"ready: {ready}; {dict(counts)}")
