"""A lease passes its check after its node has crashed and restarted, if its object is mirrored.

A reader leases 8 MiB from another host and reads it, which mirrors it on its own. The granting node
is killed and started, and the key is overwritten. The old lease must then fail, and not give the
old bytes as valid. --control reads from a host with no node, and so with no mirror.
"""

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

from ._hosts import cluster_with_one_near_node

cluster = cluster_with_one_near_node(3, 128, lease_ttl="60s", **rig.FEW_THREADS)
cluster.settle()
key, old, new = cluster.tags()(0, 1) + "shard", b"o" * (8 * MiB), b"n" * (8 * MiB)
writer = cluster.client()
writer.put(key, old, keep=True)
reader = cluster.client(transport="tcp") if rig.CONTROL else cluster.client_on(2)
lease = reader.lease(key)
if lease.read() != old:
    rig.setup_failed("the first read was wrong")
if not rig.CONTROL and not cluster.nodes[2].stats()["mirror_bytes"]:
    rig.missed_moment("nothing was mirrored")

(granter,) = (node for node in cluster.nodes if node.address == lease.node)
granter.kill()
granter.start()
writer.put(key, new, keep=True)
if not lease.remaining:
    rig.missed_moment("the lease has expired")
try:
    got = lease.read()
except lh.LeaseInvalid as error:
    rig.verdict(False, f"the old lease failed: {error}")
rig.verdict(
    True,
    f"a lease from before the restart passed, with the {'old' if got == old else 'wrong'} bytes",
)
