"""A `reads=1` object reaches two readers if its head is killed while one's batch is held up.

The batch has had small values with their grants, by TCP, and waits for one more key, which another
reader holds. It is neither paused nor cut off. The head is killed, and a second reader gets the
objects from the new head. The batch then returns them too. The control kills no node.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN)
tags = cluster.tags()
keys = [f"rollout/{tags(0, 1)}/{i}" for i in range(40)]
first, second, third = (cluster.client(transport="tcp") for _ in range(3))
cluster.c.put_many({key: rig.value(key) for key in keys}, reads=1)
probe = third.lease(keys[0])
(head,) = (node for node in cluster.nodes if node.address == probe.node)
probe.release_unread()

pool = ThreadPoolExecutor()
# A batch gives back the keys whose hash is above that of the key for which it waits.
for held in keys:
    lease = third.lease(held)
    batch = pool.submit(first.lease_many, keys)
    time.sleep(0.2)
    keeps_many = head.stats()["leased_bytes"] >= 200 * len(keys) // 2
    lease.release_unread()
    first.release_many(batch.result())
    if keeps_many:
        break

others = [key for key in keys if key != held]
lease = third.lease(held)
lease.read()
batch = pool.submit(first.get_many, [*others, held])
time.sleep(0.3)
if not rig.CONTROL:
    head.kill()
later = pool.submit(second.get_many, others)
time.sleep(2)
lease.release()
both = sum(
    a is not None and b is not None for a, b in zip(batch.result(), later.result(), strict=False)
)
rig.verdict(both, f"{both} of {len(others)} objects with reads=1 reached two readers")
