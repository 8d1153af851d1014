"""A running node's segment is copied, as by a snapshot. Keys are then overwritten or removed, the
nodes crash, and that node starts on the copy. Old values are served with no error. --control: it
starts on its real segment.
"""

import os
import subprocess

from tests.bugs import rig

k = rig.Cluster(2, 16, max_objects="65536")
expected = {f"k{i}": b"old" for i in range(1000)}
k.c.put_many(expected, keep=True)
node = k.nodes[0]
subprocess.run(["cp", "--sparse=always", node.segment, f"{node.segment}.copy"], check=True)
expected = {key: b"new" if i % 2 else None for i, key in enumerate(expected)}
k.c.put_many({key: stored for key, stored in expected.items() if stored}, keep=True)
k.c.remove_many([key for key, stored in expected.items() if not stored])
for each in k.nodes:
    each.kill()
if not rig.CONTROL:
    os.replace(f"{node.segment}.copy", node.segment)
for each in k.nodes:
    each.start(wait=False)
for each in k.nodes:
    each.await_ready()
k.settle()
rig.say(k.brief())
counts = rig.tally(k.c, expected)
rig.verdict(
    counts.get("right") != 1000,
    f"{1000 - counts.get('right', 0)} of 1000 keys went back in time: {counts}",
)
