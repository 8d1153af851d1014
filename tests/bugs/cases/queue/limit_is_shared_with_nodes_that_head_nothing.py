"""No fault. From six nodes on, half of them head no partition. A queue's limit is split over those
too, so its puts are refused at half of the limit. --control has five nodes.
"""

import time

import leasehold
from tests.bugs import rig

ITEM = bytes(rig.MiB // 2)
cluster = rig.Cluster(5 if rig.CONTROL else 6, 128, **rig.LEAN)
client = cluster.client(timeout=60)


def share_stored(limit):
    """It goes on after a refusal, since a node that has been slow is avoided for a while."""
    queue, stored = client.queue(f"rollouts{limit}", limit=limit), 0
    give_up_at = time.monotonic() + 40
    while stored < 0.9 * limit and time.monotonic() < give_up_at:
        try:
            queue.put(ITEM, wait=1)
        except leasehold.Full:
            continue
        stored += len(ITEM)
        give_up_at = time.monotonic() + 40
    queue.clear()
    return round(stored / limit, 2)


shares = [share_stored(mib * rig.MiB) for mib in (32, 48, 96)]
rig.verdict(min(shares) < 0.9, f"the queues took {shares} of their limits")
