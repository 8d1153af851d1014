"""A client abandons its lease on a reads=1 object, and that lease then ends. Another reader takes
the object. Looks for the first client being given it too. --control releases the lease instead.
"""

from tests.bugs import rig

node = rig.Node(16, lease_ttl="120s", **rig.LEAN)
first, second = node.client(transport="tcp", timeout=2), node.client(transport="tcp", timeout=30)
second.put("rollout", b"PAYLOAD", reads=1)
lease = first.lease("rollout")
token = lease.token
lease.release() if rig.CONTROL else lease.abandon()
second.release(token)
held = second.lease("rollout")
assert held.read() == b"PAYLOAD"
got = rig.tally(first, {"rollout": b"PAYLOAD"})
rig.allow_only(got, "right", "Unavailable")
rig.verdict(got["right"], f"beside the holder, the first client got {dict(got)}")
