"""A reader has read reads=1 objects under leases, which it still holds. Their head is drained, and
the drain is undone. Looks for a second reader being given those that it heads again.
--control leaves it drained.
"""

import time
from concurrent import futures

from tests.bugs import rig

cluster = rig.Cluster(3, 16, rejoin_wait="1s", **rig.LEAN)
keys, node = [f"rollout/{i}" for i in range(300)], cluster.nodes[0]
cluster.c.put_many({key: key.encode() for key in keys}, reads=1)
leases = cluster.client(transport="tcp").lease_many(keys)
first = [lease.read() for lease in leases]
cluster.c.admin({"op": "drain", "node": node.address})
cluster.until(lambda view: any(member["partitions"] == 0 for member in view["members"]))
time.sleep(1)
if not rig.CONTROL:
    cluster.c.admin({"op": "undrain", "node": node.address})
cluster.settle()
second = futures.ThreadPoolExecutor(len(keys)).map(cluster.client(timeout=30).get, keys)
time.sleep(2)
granters = [lease.node for lease in leases]
if min(lease.remaining for lease in leases) < 1:
    rig.missed_moment("the leases ran out")
counted = [lease.release() for lease in leases]
twice = [at for at, *all_of in zip(granters, counted, second, strict=True) if all(all_of)]
rig.verdict(
    twice,
    f"{len(twice)} of {len(keys)} reached both readers; that node had granted "
    f"{twice.count(node.address)} of those",
)
