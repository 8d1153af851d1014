"""`leasehold get` of a reads=1 object fails to write, since its pipe is closed. That must use no
read. But it abandons its lease, so the object is evictable once that expires.
--control: the get fails earlier, on a folder that does not exist.
"""

import os
import subprocess
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(32, lease_ttl="1s", max_clock_skew="100ms")
c = lh.Client(node.address)
expected = {f"rollout/{i}": rig.value(f"rollout/{i}", 27_000) for i in range(10)}
c.put_many(expected, reads=1)
for key in expected:
    command = [rig.BINARY, "get", "-a", node.address, key]
    reader, writer = os.pipe()
    os.close(reader)
    command += ["/dev/shm/no/such/folder"] if rig.CONTROL else []
    if subprocess.run(
        command, stdout=writer, stderr=subprocess.DEVNULL, check=False
    ).returncode not in (8, 141):
        rig.setup_failed("the get did not fail")
    os.close(writer)
time.sleep(1.5)
for i in range(100):  # Other traffic through the node.
    c.put(f"other/{i}", bytes(MiB))
counts = rig.tally(c, expected)
rig.verdict(
    "missing" in counts,
    f"{counts.get('missing', 0)} of {len(expected)} unread reads=1 objects lost",
)
