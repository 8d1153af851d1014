"""A waiting batch loses its `reads=1` object to a second reader one TTL after its head is killed.

It has read the object, waits for another key, and keeps its place at the new head. It gives that
up when its first lease ends, which the dead node cannot renew, and still returns the value.
The control kills no node.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

cluster = rig.Cluster(3, 16, lease_ttl="3s", **rig.LEAN)
first, second = (cluster.client(transport="tcp") for _ in range(2))
cluster.c.put("early", b"tokens", reads=1)
with cluster.c.lease("early") as lease:
    (head,) = (node for node in cluster.nodes if node.address == lease.node)
with ThreadPoolExecutor() as pool:
    batch = pool.submit(first.get_many, ["early", "late"], wait=60)
    time.sleep(0.5)
    if not rig.CONTROL:
        head.kill()
    time.sleep(4)
    other = pool.submit(second.get, "early")
    time.sleep(1)
    cluster.c.put("late", b"more", reads=1)
rig.verdict(
    batch.result()[0] and other.result(),
    f"the batch got {batch.result()}, and the other reader {other.result()}",
)
