"""A stopped node's segment is copied to a second new disk, where it has the same inode number. The
node starts again, and takes puts. A node is started on the copy by mistake, and killed. Then the
real node is killed and restarts. Looks for kept keys that it lacks. --control gives the copy
another inode.
"""

import os
import subprocess
from pathlib import Path

from tests.bugs import rig
from tests.bugs.cases.operator._disk import Disk

real, copy = (f"{Disk().path}/segment" for _ in range(2))
node = rig.Node(16, segment=real, **rig.LEAN)
node.stop()
if rig.CONTROL:
    Path(f"{copy}.other").touch()
subprocess.run(["cp", "--sparse=always", real, copy], check=True)
kept = rig.keep_all(node.start().client(), [f"k/{i}" for i in range(2000)], 100)
rig.Node(16, segment=copy, **rig.LEAN).kill()
node.kill()
counts = rig.tally(node.start().client(timeout=3), kept)
inodes = [os.stat(each).st_ino for each in (real, copy)]
rig.verdict(counts["right"] < len(kept), f"inodes {inodes}: {dict(counts)} {node.tail(2)!r}")
