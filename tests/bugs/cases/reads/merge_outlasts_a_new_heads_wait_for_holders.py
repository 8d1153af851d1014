"""A healthy client has read reads=1 objects under leases. Both of their nodes crash, and return to
a merge that takes 2 s. Second readers get the objects, and the holder releases them meanwhile.
Looks for both reads counting, or neither. --control writes nothing during the outage, so that the
merge ends at once.
"""

import contextlib
import threading
import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 64, lease_ttl="120s", repair_rate="4MiB", **rig.LEAN)
head, tail = cluster.nodes[:2]
tag = cluster.tags()(0, 1)
keys = [f"rollout/{tag}{i}" for i in range(60)]
cluster.c.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
holder = cluster.client(timeout=60, transport="tcp")  # Each release then waits for its answer.
held = dict(zip(keys, holder.lease_many(keys), strict=True))
assert all(lease.read() for lease in held.values())
second, ended = set(), threading.Event()


def compete(key, client):
    while not ended.is_set():
        with contextlib.suppress(leasehold.Unavailable):
            if client.get(key):
                second.add(key)
            return


other = cluster.client(transport="tcp")
readers = [threading.Thread(target=compete, args=(key, other)) for key in keys]
head.kill()
tail.kill()
for reader in readers:
    reader.start()
time.sleep(2)
if not rig.CONTROL:
    rig.keep_all(cluster.client(timeout=20), [f"new/{tag}{i}" for i in range(1000)], 8000)
for node in head, tail:
    node.start(wait=False)
confirmed = {key for key in keys[::2] if held[key].release()}
cluster.settle()
confirmed |= {key for key in keys[1::2] if held[key].release()}
ended.set()
for reader in readers:
    reader.join()
twice, never = second & confirmed, {*keys} - second - confirmed
rig.verdict(twice or never, f"of {len(keys)}, {len(twice)} had two readers and {len(never)} none")
