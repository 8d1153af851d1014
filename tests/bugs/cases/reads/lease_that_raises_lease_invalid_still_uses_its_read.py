"""A trainer reads a reads=1 rollout inside its lease's `with`, and renews the lease as it works.
The head dies, so a renewal raises LeaseInvalid, which says to discard what was read. That error
leaves the `with`, which counts the read all the same. The trainer's next lease misses, so nobody
has had the rollout. In the control the head stays.
"""

# marks: open

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.FEW_THREADS)
client = cluster.client()
client.put("rollout", b"tokens", reads=1)
try:
    with client.lease("rollout") as lease:
        lease.read()
        if not rig.CONTROL:
            next(node for node in cluster.nodes if node.address == lease.node).kill()
        lease.renew()
except leasehold.LeaseInvalid as error:
    stays = client.get("rollout") == b"tokens"
    rig.verdict(not stays, f"the trainer was told {error!r}, and the value stayed: {stays}")
rig.verdict(False, "the trainer has its value")
