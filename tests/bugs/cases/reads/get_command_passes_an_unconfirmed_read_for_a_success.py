"""`leasehold get` is cut off for good between its read of a reads=1 value and its count. It must
write the value and exit with 9, where it exited with 0. The control cuts nothing.
"""

import subprocess
from pathlib import Path

from tests.bugs import rig

file = Path(rig.folder()) / "rollout"


def cut(_):
    return rig.CONTROL or not any(file.parent.glob(".leasehold-*.whole"))


node = rig.Node(32, **rig.LEAN)
node.client().put("key", b"rollout", reads=1)
proxy = rig.Proxy(node.address)
proxy.on_request = cut
options = ["--address", proxy.address, "--transport", "tcp", "--quiet"]
code = rig.spawn(rig.BINARY, "get", "key", file, *options, stderr=subprocess.DEVNULL).wait(60)
written = file.exists() and file.read_bytes()
rig.verdict(
    code != (0 if rig.CONTROL else 9) or written != b"rollout",
    f"it exited with {code}, and wrote {written}",
)
