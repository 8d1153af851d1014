"""`remove_prefix` waits for one pair of nodes, and fails with the other pairs' keys in place.

The link between the two is cut, so they list their keys and cannot remove them. The other four
nodes are sound. In the control nothing is cut.
"""

import leasehold
from tests.bugs import rig

from ..cluster._machines import Machines, cut

cluster = Machines(6, 32, **rig.LEAN)
c, keys = cluster.client(timeout=2), [f"step/{i}" for i in range(20_000)]
rig.keep_all(c, keys, 100)
head, tail = cluster.chains()[0]
with_lease = zip(keys, c.lease_many(keys), strict=True)
sound = [key for key, lease in with_lease if lease.node not in (head.address, tail.address)]
if any({head, tail} & {*chain} and {head, tail} != {*chain} for chain in cluster.chains()[:64]):
    rig.missed_moment("the two are no pair")
if not rig.CONTROL:
    cut(head, outgoing=f"ip daddr {tail.ip} drop;")
try:
    outcome = c.remove_prefix("step/")
except leasehold.Unavailable as error:
    outcome = repr(error)
left = sum(each is True for each in c.contains_many(sound, return_exceptions=True))
rig.verdict(
    left > len(sound) / 100, f"{left} of {len(sound)} keys of sound nodes remain: {outcome}"
)
