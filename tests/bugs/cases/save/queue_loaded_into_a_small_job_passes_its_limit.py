"""A lone node's queue is full to its `limit`. It is loaded into a small job on four nodes, where
that limit has four shares. Looks for a backlog far over the limit. --control loads nothing.
"""

import leasehold
from tests.bugs import rig

LIMIT = 8 * rig.MiB


def filled(client):
    queue = client.queue("job/q", limit=LIMIT)
    try:
        while True:
            queue.put(bytes(64 * rig.KiB))
    except leasehold.Full:
        return queue.stats()["bytes"] / LIMIT


old, folder = rig.Node(64, **rig.LEAN).client(), rig.folder()
filled(old)
old.save("job/", folder)
new = rig.Cluster(4, 64, **rig.LEAN).client()
new.create_job("job/", limit=80 * rig.MiB)
if not rig.CONTROL:
    new.load(folder)
after = filled(new)
rig.verdict(after > 1.1, f"{after:.0%} of the limit")
