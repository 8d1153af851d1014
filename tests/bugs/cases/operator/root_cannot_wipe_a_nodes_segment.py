"""A stopped node's segment belongs to the node's own user, as under the systemd and Kubernetes
recipes. `leasehold wipe PATH` refuses root, so the memory stays taken. --control leaves it root's.
"""

# marks: open

import os
import subprocess

from tests.bugs import rig

rig.needs_root()
node = rig.Node(16, **rig.LEAN)
node.stop()
if not rig.CONTROL:
    os.chown(node.segment, 7400, 7400)
wipe = subprocess.run([rig.BINARY, "wipe", node.segment], capture_output=True, check=False)
rig.verdict(os.path.exists(node.segment), f"exit {wipe.returncode} {wipe.stderr.decode().strip()}")
