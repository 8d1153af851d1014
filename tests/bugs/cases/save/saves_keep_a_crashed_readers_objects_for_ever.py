"""Readers lease `reads=1` objects and never release them, while the job is saved again and again.
Looks for objects that are still not evictable long after the leases have ended. --control saves
another prefix.
"""

# marks: open

import threading
import time

from tests.bugs import rig

cluster, folder = rig.Cluster(2, 64, lease_ttl="2s", **rig.FEW_THREADS), rig.folder()
c, keys, stop = cluster.c, [f"job/{n}" for n in range(2000)], threading.Event()
rig.fill(c, keys, bytes(1024), reads=1)


def save():
    saver = cluster.client()
    while not stop.is_set():
        saver.save("other/" if rig.CONTROL else "job/", folder)


saver = threading.Thread(target=save)
saver.start()
for key in keys:
    c.lease(key).abandon()
    time.sleep(0.005)
time.sleep(4)
stop.set()
saver.join()
time.sleep(5)
rig.squeeze(c)
left = sum(c.contains_many(keys))
rig.verdict(left > 0, f"{left} of {len(keys)} cannot be evicted")
