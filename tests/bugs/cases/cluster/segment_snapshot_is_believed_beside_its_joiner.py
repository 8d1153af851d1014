"""One of three nodes is down, and another's segment is copied. Keys are overwritten, the rest
crash, and that node starts on the copy. It is their only complete holder, and serves the old values
with no loss counted. --control: it starts on its real segment.
"""

import os
import subprocess

from tests.bugs import rig

k = rig.Cluster(3, 16, max_objects="65536", rejoin_wait="10m", **rig.LEAN)
tag, (away, holder, joiner) = k.tags()(0, 1), k.nodes
keys = [f"{tag}{i}" for i in range(300)]
away.kill()
k.c.put_many(dict.fromkeys(keys, b"old"), keep=True)
k.etcd.kill()  # So that the map notes nothing after the copy.
subprocess.run(["cp", "--sparse=always", holder.segment, f"{holder.segment}.copy"], check=True)
expected = dict.fromkeys(keys, b"new")
k.c.put_many(expected, keep=True)
for node in holder, joiner:
    node.kill()
k.etcd.start()
if not rig.CONTROL:
    os.replace(f"{holder.segment}.copy", holder.segment)
for node in k.nodes:
    node.start(wait=False)
for node in k.nodes:
    node.await_ready()
reads = rig.tally(k.client(timeout=2), expected)
rig.allow_only(reads, "right" if rig.CONTROL else "Unavailable", "wrong")
rig.verdict(reads["wrong"], f"overwritten keys: {dict(reads)}; {k.brief()}")
