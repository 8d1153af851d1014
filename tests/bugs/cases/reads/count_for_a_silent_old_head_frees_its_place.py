"""A node goes silent, and new reads=2 objects are put at the heads that replace it. Three clients,
which were idle meanwhile, get them from several threads each. A thread that still has the old map
is granted its lease by the new head, and sends its count to the silent one. Looks for an object
with other than two readers. --control: each client has the new map before it reads.
"""

import time
from collections import Counter
from concurrent import futures

from tests.bugs import rig

THREADS = 32
cluster = rig.Cluster(3, 32, **rig.FEW_THREADS)
tags = cluster.tags()
keys = [f"rollout/{tags(0, 1 + i % 2)}/{i}" for i in range(128)]
clients = [cluster.client(transport="tcp", timeout=30) for _ in range(3)]
pools = [futures.ThreadPoolExecutor(THREADS) for _ in clients]
others = [[f"other/{i}" for i in range(50)]] * 4 * THREADS
for client, pool in zip(clients, pools, strict=True):
    list(pool.map(client.contains_many, others))  # It has the map, and its connections.

cluster.nodes[0].pause()
cluster.nodes[1].client(timeout=30).put_many({key: key.encode() for key in keys}, reads=2)
for client in clients * 3 * rig.CONTROL:
    client.contains_many(keys)
    time.sleep(0.2)
gets = [pool.map(client.get, keys) for client, pool in zip(clients, pools, strict=True)]
readers = Counter(sum(map(bool, got)) for got in zip(*gets, strict=True))
rig.verdict(set(readers) != {2}, f"objects by their number of readers: {dict(readers)}")
