"""A client with release=False gets a reads=1 object, and another reader leases it at once. Looks
for a third having it as well as the second. --control leaves out the first.
"""

from tests.bugs import rig

node = rig.Node(16, lease_ttl="120s", max_clock_skew="20s", **rig.LEAN)
second, third = node.client(timeout=30), node.client(timeout=2)
second.put("rollout", b"PAYLOAD", reads=1)
if not rig.CONTROL:
    assert node.client(release=False).get("rollout") == b"PAYLOAD"
held = second.lease("rollout")
assert held.read() == b"PAYLOAD"
got = rig.tally(third, {"rollout": b"PAYLOAD"})
counted = held.release()
rig.verdict(
    not got["right"] or counted, f"the third reader got {dict(got)}; the release gave {counted}"
)
