"""One connection is reset as a renewal is answered. The holder renews again, reads its reads=2
object, releases it and stays connected. Looks for the second reader being shut out by a lease that
nobody has. --control has no reset.
"""

import leasehold
from tests.bugs import rig

node = rig.Node(16, lease_ttl="120s", **rig.LEAN)
proxy = rig.Proxy(node.address)
node.client().put("rollout", b"tokens", reads=2)
holder = leasehold.Client(proxy.address, transport="tcp")
lease = holder.lease("rollout")
assert lease.read() == b"tokens"
resets, incarnation = [] if rig.CONTROL else [False], lease.token[:8]  # A fresh token has it too.
proxy.on_reply = lambda data: resets.pop() if resets and incarnation in data else True
lease.renew()
assert lease.release()
try:
    got = node.client(timeout=3).get("rollout")
except leasehold.Unavailable as error:
    got = error
rig.verdict(got != b"tokens", f"after the only holder's release, the second reader got {got!r}")
