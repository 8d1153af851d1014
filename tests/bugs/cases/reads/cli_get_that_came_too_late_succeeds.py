"""`leasehold get` is writing a reads=1 object to a pipe when another reader gets it. Looks for the
command ending as if its read had counted. --control has no other reader.
"""

import subprocess

from tests.bugs import rig

SIZE = 8 * rig.MiB
node = rig.Node(32, **rig.LEAN)
client = node.client(timeout=3)
client.put("rollout", bytes(SIZE), reads=1)
command = rig.spawn(rig.BINARY, "get", "-a", node.address, "rollout", stdout=subprocess.PIPE)
command.stdout.read(1)
other = None if rig.CONTROL else client.get("rollout")
command.stdout.read()
code = command.wait()
rig.verdict(code != bool(other), f"it exited with {code}; the other reader had it: {bool(other)}")
