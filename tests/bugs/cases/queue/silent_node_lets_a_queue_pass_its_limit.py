"""A queue is full to its `limit`, and the node that has it is paused while its writer goes on.
Looks for a backlog far over the limit. --control pauses no node.
"""

from tests.bugs import rig

LIMIT = 4 * rig.MiB
cluster = rig.Cluster(4, 64, suspect_after="1m", **rig.LEAN)
queue = cluster.c.queue("job/q", limit=LIMIT)


def offer():
    while True:
        queue.put(bytes(64 * rig.KiB))


rig.until(offer, 1)
before = queue.stats()["bytes"] / LIMIT
if not 0.9 < before < 1.1:
    rig.missed_moment(f"the queue began at {before:.0%} of its limit")
head = max(cluster.nodes, key=lambda node: sum(q["ready"] for q in node.stats()["queues"]))
if not rig.CONTROL:
    head.pause()
rig.until(offer, 0.1)
head.resume()
cluster.settle()
after = queue.stats()["bytes"] / LIMIT
rig.verdict(after > 1.5, f"{before:.0%} of the limit before, and {after:.0%} after")
