"""`leasehold get --wait` of a rollout with reads=1 writes to spool/rollout.bin, and the folder is
renamed during the wait, as when a spool is rotated. The command counts its read before it links its
nameless file, so it exits with 8 and the rollout is nowhere. --control leaves the folder alone.
"""

# marks: open

import os
import subprocess
import time
from pathlib import Path

from tests.bugs import rig

node, top = rig.Node(64, **rig.FEW_THREADS), Path(rig.folder())
(top / "spool").mkdir()
command = [rig.BINARY, "get", "rollout", top / "spool/rollout.bin", "--wait", "30s", "--quiet"]
get = rig.spawn(*command, "--address", node.address, stderr=subprocess.DEVNULL)
time.sleep(1.5)
if not rig.CONTROL:
    (top / "spool").rename(top / "spool.1")
c, value = node.client(), os.urandom(100_000)
c.put("rollout", value, reads=1)
code = get.wait(40)
files = sum(path.is_file() and path.read_bytes() == value for path in top.rglob("*"))
stays = c.contains("rollout")
rig.verdict(
    not files and not stays, f"exit {code}; files with the value: {files}; it stays: {stays}"
)
