"""A consumer works on a view of a reads=1 object, as the manual shows, and its node is killed.
Leaving the `with` raises LeaseInvalid, so it discards what it read and tries again. But the failed
view has counted as the read, and the other copy has freed the object. --control kills the node
before the view is made, so that the same error comes from `view()`.
"""

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 64, **rig.FEW_THREADS)
lost = []
for transport in "shm", "tcp":
    key, value = f"rollout/{transport}", rig.padded(transport, 100_000)
    cluster.c.put(key, value, reads=1)
    consumer = cluster.client(transport=transport)
    try:
        with consumer.lease(key) as lease:
            node = next(node for node in cluster.nodes if node.address == lease.node)
            if rig.CONTROL:
                node.kill()
            with lease.view():
                node.kill()
        rig.setup_failed("the view passed its check")
    except leasehold.LeaseInvalid:
        pass
    if consumer.get(key) != value:
        lost.append(transport)
    node.start()
rig.verdict(lost, f"{len(lost)} of 2 objects were gone after their only read had failed: {lost}")
