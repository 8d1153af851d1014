"""A reader sums a reads=1 value through a view inside its lease's `with`, and calls release_many to
learn if the value is its own. The value's head has died meanwhile. release_many gives true and uses
the read without the check that release() makes first. The `with` then raises LeaseInvalid, the
reader discards its result as told, and the value is gone. The control calls release().
"""

import leasehold
from tests.bugs import rig

VALUE = rig.value("rollout", 8000)

cluster = rig.Cluster(3, 16, **rig.FEW_THREADS)
client = cluster.client()
client.put("rollout", VALUE, reads=1)
try:
    with client.lease("rollout") as lease:
        total = sum(memoryview(lease.view()))
        next(node for node in cluster.nodes if node.address == lease.node).kill()
        rig.say(lease.release() if rig.CONTROL else client.release_many([lease]))
except leasehold.LeaseInvalid as error:
    stays = client.get("rollout") == VALUE
    rig.verdict(not stays, f"the reader was told {error!r}, and the value stayed: {stays}")
rig.verdict(False, "the reader has its value")
