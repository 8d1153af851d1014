"""One client holds a lease on a `reads=1` object for the whole of another's get. Looks for
`Unavailable` from a node that is sound. --control: the object has two reads.
"""

import leasehold
from tests.bugs import rig

node = rig.Node(16, lease_ttl="5m")
holder = node.client()
holder.put("rollout", b"value", reads=2 if rig.CONTROL else 1)
with holder.lease("rollout"):
    try:
        got = node.client(timeout=3).get("rollout")
    except leasehold.Unavailable as error:
        rig.verdict(True, str(error))
rig.verdict(got != b"value", f"the get gave {got}")
