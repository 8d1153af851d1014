"""A client abandons its lease on a reads=1 object, and that lease then ends. Another reader leases
and reads the object, and the first client gets it. Looks for both reads counting. --control
releases the lease instead.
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
counted = held.release()
rig.verdict(
    not got["right"] or counted, f"the first client got {dict(got)}; the release gave {counted}"
)
