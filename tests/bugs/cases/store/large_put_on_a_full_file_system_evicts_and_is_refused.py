"""Where /dev/shm is full, a large put evicts most of a node, and is then refused for want of a
slot.

A node of 64 MiB holds 60 plain objects of 1 MiB. Another program fills its file system, and kept
keys take the slots that one shard has so far. A put of 48 MiB goes there. --control fills nothing.
"""

import subprocess

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

folder = rig.folder()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "tmpfs", folder], check=True)
node = rig.Node(64, segment=f"{folder}/segment", **rig.FEW_THREADS)
client = node.client()
keys = [f"plain/{number}" for number in range(60)]
rig.fill(client, keys, bytes(MiB))
if not rig.CONTROL:
    subprocess.run(["cp", "--sparse=never", "/dev/zero", folder], capture_output=True, check=False)
rig.fill(client, (f"{{run}}/{number}" for number in range(2000)), b"x", keep=True)

before = sum(client.contains_many(keys))
try:
    client.put("{run}/large", bytes(48 * MiB))
except lh.Full:
    lost = before - sum(client.contains_many(keys))
    rig.verdict(lost > 1, f"the put was Full, and had evicted {lost} of {before} objects")
rig.verdict(False, "the put was stored")
