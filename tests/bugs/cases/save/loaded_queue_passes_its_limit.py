"""A queue is full to its `limit` of 24 MiB, on four nodes. It is saved and rolled back, and its
writer goes on. Looks for a backlog far over the limit. --control does not roll back.
"""

# marks: open

import contextlib

import leasehold
from tests.bugs import rig

LIMIT = 24 * rig.MiB
c, folder = rig.Cluster(4, 128, **rig.LEAN).c, rig.folder()
queue = c.queue("job/q", limit=LIMIT)


def fill():
    with contextlib.suppress(leasehold.Full):
        while True:
            queue.put(bytes(64 * rig.KiB))
    return queue.stats()["bytes"] / LIMIT


before = fill()
c.save("job/", folder)
if not rig.CONTROL:
    c.load(folder, replace=True)
after = fill()
rig.verdict(after > before + 0.2, f"{before:.0%} of the limit before, and {after:.0%} after")
