"""A reader reads a reads=1 value, keeps only the lease's token, and later releases that on the same
client. The release gives true and counts nothing, so every reader that does so has the value. The
control keeps the lease instead of abandoning it.
"""

from tests.bugs import rig

node = rig.Node(32, **rig.LEAN)
node.client().put("key", b"rollout", reads=1)
confirmed = 0
for _ in range(5):
    client = node.client()
    if (lease := client.lease("key")) is None:
        break
    token, value = lease.token, lease.read()
    if not rig.CONTROL:
        lease.abandon()
    confirmed += client.release(token)
rig.verdict(confirmed > 1, f"{confirmed} readers of a reads=1 value had a release that gave true")
