"""A running node's segment is copied, as by a snapshot. Every key is overwritten, both nodes crash,
and that one starts alone on the copy. It serves the old values. --control: it starts on its real
segment.
"""

import os
import subprocess

from tests.bugs import rig

k = rig.Cluster(2, 16, max_objects="65536", **rig.LEAN)
keys = [f"k{i}" for i in range(300)]
k.c.put_many(dict.fromkeys(keys, b"old"), keep=True)
node = k.nodes[0]
subprocess.run(["cp", "--sparse=always", node.segment, f"{node.segment}.copy"], check=True)
expected = dict.fromkeys(keys, b"new")
k.c.put_many(expected, keep=True)
k.etcd.kill()  # So that neither node is left as the last holder.
for each in k.nodes:
    each.kill()
k.etcd.start()
if not rig.CONTROL:
    os.replace(f"{node.segment}.copy", node.segment)
reads = rig.tally(node.start().client(timeout=5), expected)
rig.verdict(reads["wrong"], f"overwritten keys: {dict(reads)}")
