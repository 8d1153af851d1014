"""Healthy clients hold reads=1 objects. A node restarts, and another is paused just as the first
takes its heads back. Looks for second readers being given the objects. --control has no pause.
"""

import contextlib
import threading
import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 32, lease_ttl="600s", **rig.LEAN)
restarted, paused = cluster.nodes[:2]
groups = [[f"rollout/{group}/{i}" for i in range(200)] for group in range(4)]
held, second, ended = {}, {}, threading.Event()
for keys in groups:
    cluster.c.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
    held.update(zip(keys, cluster.client(transport="tcp").lease_many(keys), strict=True))
assert all(lease.read() for lease in held.values())


def compete(keys, client):
    while not ended.is_set():
        keys = [key for key in keys if key not in second]
        for key, got in zip(keys, client.lease_many(keys, return_exceptions=True), strict=True):
            if isinstance(got, leasehold.Lease):
                with contextlib.suppress(leasehold.Error):
                    second[key] = got.read()


readers = [
    threading.Thread(target=compete, args=(keys, cluster.client(timeout=0.3, transport="tcp")))
    for keys in groups
]
for reader in readers:
    reader.start()
for _ in range(6):
    restarted.kill()
    restarted.start()
    if not rig.CONTROL:
        paused.pause()
    time.sleep(3)
    paused.resume()
    cluster.settle()
    if second:
        break
ended.set()
for reader in readers:
    reader.join()
rig.verdict(second, f"{len(second)} of {len(held)} held reads=1 objects reached a second reader")
