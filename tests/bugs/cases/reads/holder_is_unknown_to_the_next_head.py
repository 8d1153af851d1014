"""A reader has read a reads=1 object under a lease, and still holds that as the head stops. The
next head knows of no lease, and gives the object to a second reader. --control releases first.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN)
cluster.c.put("key", b"rollout", reads=1)
lease = cluster.client(transport="tcp").lease("key")
assert lease.read() == b"rollout"
if rig.CONTROL:
    lease.release()
next(node for node in cluster.nodes if node.address == lease.node).stop()
again = cluster.client(timeout=30).get("key")
rig.verdict(again, f"the second reader got {again}")
