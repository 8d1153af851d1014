"""No fault. From six nodes on, half of them head no partition. A queue's limit is split over those
too, so its puts are refused at half of the limit. --control has five nodes.
"""

import contextlib

import leasehold
from tests.bugs import rig

ITEM = bytes(rig.MiB // 2)
cluster = rig.Cluster(5 if rig.CONTROL else 6, 128, **rig.LEAN)
client = cluster.client(timeout=60)
shares = []
for mib in (16, 32, 48, 64, 96):
    queue, stored = client.queue(f"rollouts{mib}", limit=mib * rig.MiB), 0
    with contextlib.suppress(leasehold.Full):
        while True:
            queue.put(ITEM)
            stored += len(ITEM)
    shares.append(stored / (mib * rig.MiB))
    queue.clear()
rig.verdict(min(shares) < 0.9, f"the queues were full at {shares} of their limits")
