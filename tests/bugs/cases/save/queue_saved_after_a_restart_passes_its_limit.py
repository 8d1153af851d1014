"""A lone node's queue is full to its `limit`, and the node restarts. The queue is saved and loaded
into four nodes, and its writer goes on. Looks for a backlog far over the limit. --control has no
restart.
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


old, folder = rig.Node(64, **rig.LEAN), rig.folder()
before = filled(old.client())
if not rig.CONTROL:
    old.stop()
    old.start()
old.client().save("job/", folder)
new = rig.Cluster(4, 64, **rig.LEAN).client()
new.load(folder)
after = filled(new)
rig.verdict(after > 1.2, f"{before:.0%} of the limit before, and {after:.0%} after")
