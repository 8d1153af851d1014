"""A reader has read reads=1 objects under leases, which it still holds. One of two nodes is killed,
and starts again 2 s later. Looks for a waiting reader being given them too. --control has a third
node, so that the next head can serve at once.
"""

import time
from concurrent import futures

from tests.bugs import rig

cluster = rig.Cluster(3 if rig.CONTROL else 2, 16, **rig.LEAN)
keys, node = [f"rollout/{i}" for i in range(60)], cluster.nodes[0]
cluster.c.put_many({key: key.encode() for key in keys}, reads=1)
leases = cluster.client(transport="tcp").lease_many(keys)
assert all(lease.read() for lease in leases)
second = futures.ThreadPoolExecutor(len(keys)).map(cluster.client(timeout=30).get, keys)
time.sleep(0.5)
node.kill()
time.sleep(2)
node.start()
time.sleep(2)
granters = [lease.node for lease in leases]
counted = [lease.release() for lease in leases]
twice = [at for at, *all_of in zip(granters, counted, second, strict=True) if all(all_of)]
rig.verdict(
    twice,
    f"{len(twice)} of {len(keys)} reached both readers; the killed node had granted "
    f"{twice.count(node.address)} of those",
)
