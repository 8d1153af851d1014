"""A member's segment is of format 1, and its file system is all but full. The node migrates it and
then exits, so neither this release nor the earlier one can run on it. Or it does not say how much
room it needs. --control leaves room.
"""

import os
import re
import subprocess
from pathlib import Path

from tests.bugs import rig
from tests.bugs.rig import MiB

FORMAT, SLOTS, ADDED_BY_FORMAT_2 = 8, 24, 208  # In the header.
NOTES = 32 * MiB

small = rig.folder()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48M", "small", small], check=True)
cluster = rig.Cluster(2, 8, each=lambda i: {} if i else {"segment": f"{small}/segment"}, **rig.LEAN)
node = cluster.nodes[0]
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(100)], 100)
node.stop()
with open(node.segment, "r+b", buffering=0) as file:
    os.pwrite(file.fileno(), b"\1", FORMAT)
    os.pwrite(file.fileno(), bytes(16), ADDED_BY_FORMAT_2)
    seals = 32 * 4 * int.from_bytes(os.pread(file.fileno(), 8, SLOTS), "little")
    length = file.truncate(os.path.getsize(node.segment) - NOTES - seals)
    if not rig.CONTROL:
        subprocess.call(f"cat /dev/zero > {small}/junk", shell=True, stderr=subprocess.DEVNULL)
    if not node.start(wait=False).is_ready():
        if (os.pread(file.fileno(), 1, FORMAT), os.path.getsize(node.segment)) != (b"\1", length):
            rig.verdict(True, f"it was migrated, and the node exited: {node.tail(1)}")
        rig.say(node.tail(1))
        if not (asked := re.search(r"needs (\d+) MiB", node.tail(1))):
            rig.verdict(True, "it names no amount")
        junk = Path(small, "junk")
        os.truncate(junk, junk.stat().st_size - int(asked[1]) * MiB)
        node.start()
counts = rig.tally(cluster.client(), stored)
rig.verdict(counts["right"] < len(stored), f"after the upgrade: {dict(counts)}")
