"""A reader sums a reads=1 value through a view, closes the view and calls release() to learn if the
value is its own. The value's head has died meanwhile. The release counts the read on the other
copy, and only then checks the view and raises LeaseInvalid. The reader discards its result as told,
and the value is gone. The control leaves the release to the `with`, which checks first.
"""

# marks: open

import numpy as np

import leasehold
from tests.bugs import rig

VALUE = np.arange(4096, dtype=np.int64).tobytes()

cluster = rig.Cluster(3, 16, **rig.FEW_THREADS)
client = cluster.client()
client.put("rollout", VALUE, reads=1)
try:
    with client.lease("rollout") as lease:
        view = lease.view()
        array = np.frombuffer(view, np.int64)
        view.close()
        total = array.sum()
        del array
        next(node for node in cluster.nodes if node.address == lease.node).kill()
        if not rig.CONTROL:
            lease.release()
except leasehold.LeaseInvalid as error:
    stays = client.get("rollout") == VALUE
    rig.verdict(not stays, f"the reader was told {error!r}, and the value stayed: {stays}")
rig.verdict(False, "the reader has its value")
