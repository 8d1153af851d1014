"""A `reads=1` object reaches two readers if its head is killed while one's batch is held up.

The batch has had small values with their grants, by TCP, and waits for one more key, which has yet
to be put. It is neither paused nor cut off. The head is killed, and a second reader gets the
objects from the new head. The batch then returns them too. The control kills no node.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN)
tags = cluster.tags()
keys = [f"rollout/{tags(0, 1)}/{i}" for i in range(40)]
first, second = (cluster.client(transport="tcp") for _ in range(2))
cluster.c.put_many({key: rig.value(key) for key in keys}, reads=1)
probe = second.lease(keys[0])
(head,) = (node for node in cluster.nodes if node.address == probe.node)
probe.release_unread()

pool = ThreadPoolExecutor()
batch = pool.submit(first.get_many, [*keys, "last"], wait=60)
rig.until(lambda: any(each.get("key_waiters") for each in cluster.stats()), 30, "the batch's wait")
if not rig.CONTROL:
    head.kill()
later = pool.submit(second.get_many, keys)
time.sleep(2)
cluster.client(timeout=30).put("last", b"value", reads=1)
wrong = sum(bool(a) == bool(b) for a, b in zip(batch.result(), later.result(), strict=False))
rig.verdict(wrong, f"{wrong} of {len(keys)} objects with reads=1 reached two readers, or none")
