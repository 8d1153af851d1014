"""`leasehold get --timeout 1s` is writing a reads=1 object to a pipe when another reader gets it.
The node then stalls for 3 s. Looks for the command ending as if its read had counted. --control:
the node does not stall.
"""

import subprocess
import threading

from tests.bugs import rig

SIZE = 3 * rig.MiB
node = rig.Node(32, **rig.LEAN)
client = node.client()
client.put("rollout", bytes(SIZE), reads=1)
words = ["get", "-a", node.address, "--timeout", "1s", "rollout"]
command = rig.spawn(rig.BINARY, *words, stdout=subprocess.PIPE)
command.stdout.read(1)
other = client.get("rollout")
if not rig.CONTROL:
    node.pause()
    threading.Timer(3, node.resume).start()
command.stdout.read()
code = command.wait()
rig.verdict(code == 0, f"it exited with {code}; the other reader had it: {bool(other)}")
