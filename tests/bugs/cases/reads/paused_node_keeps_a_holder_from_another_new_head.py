"""Healthy clients have read reads=1 objects under leases. A node restarts, and another is paused
just as the first takes its heads back. Meanwhile the holders release some, and second readers get
those. Looks for both reads of an object counting, or neither. --control has no pause.
"""

import time
from concurrent import futures

from tests.bugs import rig

cluster = rig.Cluster(4, 32, lease_ttl="600s", **rig.LEAN)
restarted, paused = cluster.nodes[:2]
groups = [[f"rollout/{group}/{i}" for i in range(200)] for group in range(4)]
held, wrong, pool = {}, [], futures.ThreadPoolExecutor(2 * len(groups))
for keys in groups:
    cluster.c.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
    held.update(zip(keys, cluster.client(transport="tcp").lease_many(keys), strict=True))
assert all(lease.read() for lease in held.values())


def release(keys):
    return [held[key].release() for key in keys]


def get(keys):
    return [got == b"rollout" for got in other.get_many(keys)]


other = cluster.client(timeout=30, transport="tcp")
for turn in range(6):
    restarted.kill()
    restarted.start()
    if not rig.CONTROL:
        paused.pause()
    shares = [keys[turn::6] for keys in groups]
    confirmed, got = pool.map(release, shares), pool.map(get, shares)
    time.sleep(3)
    paused.resume()
    cluster.settle()
    for share in zip(shares, confirmed, got, strict=True):
        wrong += [key for key, *readers in zip(*share, strict=True) if sum(readers) != 1]
rig.verdict(wrong, f"{len(wrong)} of {len(held)} held reads=1 objects had two readers, or none")
