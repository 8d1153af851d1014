"""A lease from before its node's restart ignores its release, so its memory returns only when it
expires.

A leased object takes over half of a node, which is killed and started. The object is removed and
its only lease released. A put of the same size then waits 3 s for room. --control does not restart.
"""

# marks: open

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(16, lease_ttl="120s", **rig.FEW_THREADS)
client = node.client()
client.put("old", bytes(10 * MiB))
lease = client.lease("old")
if not rig.CONTROL:
    node.kill()
    node.start()
client.remove("old")
lease.release()
try:
    client.put("new", bytes(10 * MiB), wait=3)
except lh.Full as error:
    rig.verdict(True, f"3 s after the only holder's release: {error}")
rig.verdict(False, "the released memory served the next put")
