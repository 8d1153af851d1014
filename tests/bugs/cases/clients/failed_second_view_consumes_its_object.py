"""A `reads=1` object is consumed by a reader that was told to discard it, if it made two views.

Inside its lease's `with`, a reader looks at the first bytes through one view, and decodes another.
The lease's node is killed, so the `with` raises LeaseInvalid. The reader's retry must find the
object on the other copy. --control makes only one view.
"""

import numpy as np

import leasehold
from leasehold import tensors
from tests.bugs import rig

cluster = rig.Cluster(3, 32, **rig.FEW_THREADS)
client = cluster.client()
tensors.put(client, "rollout", {"tokens": np.arange(100_000)}, reads=1, pack="none")
try:
    with client.lease("rollout") as lease:
        if not rig.CONTROL:
            bytes(lease.view()[:4])
        rollout = tensors.decode(lease.view())
        next(node for node in cluster.nodes if node.address == lease.node).kill()
        del rollout
except leasehold.LeaseInvalid as error:
    rig.say("LeaseInvalid:", error)
else:
    rig.setup_failed("the with did not raise")
again = tensors.get(client, "rollout", wait=2)
rig.verdict(again is None, f"after LeaseInvalid, the retry {'missed' if again is None else 'hit'}")
