"""A released lease keeps all of a killed node's memory allocated, so the node cannot start again.

A lone node of 256 MiB, with no segment as by default, runs in a /dev/shm of 400 MiB. A reader on
its host leaves a `with client.lease(...) as lease`, and the variable stays. The node is killed, and
started again for 15 s, which is far past the lease's TTL. --control deletes the variable.
"""

import subprocess
import time

from tests.bugs import rig

subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", "/dev/shm"], check=True)
node = rig.Node(256, segment=None, lease_ttl="2s", **rig.FEW_THREADS)
client = node.client(transport="shm")
client.put("key", b"value")
with client.lease("key") as lease:
    lease.read()
if rig.CONTROL:
    del lease

node.kill()
killed = time.monotonic()
while time.monotonic() - killed < 15:
    if node.start(wait=False).is_ready():
        rig.verdict(False, f"the node was ready {time.monotonic() - killed:.1f} s after its kill")
    time.sleep(1)
rig.verdict(True, f"15 s after its kill: {node.tail(1)}")
