"""A writer with no node of its own fills a queue to its `limit`, which is 80% of the cluster's
room, and one node is lost. Half of the limit is on tails, in four partitions each. Those fit on no
other node, and keep one copy. --control stores the same backlog as items of one part, whose limit
is split by partitions.
"""

# marks: open

import contextlib
import itertools

import leasehold
from tests.bugs import rig

NODES, MIB, ITEM = 16, 48, bytes(60_000)
LIMIT = int(0.8 * NODES * MIB * rig.MiB / 2)
cluster = rig.Cluster(NODES, MIB, rejoin_wait="1s", **rig.LEAN)
queue = cluster.client(transport="tcp").queue("rollouts", limit=LIMIT)
with contextlib.suppress(leasehold.Full):
    for number in itertools.count():
        queue.put(ITEM, **({"item": f"{number}", "part": "a", "parts": 1} if rig.CONTROL else {}))
if (backlog := queue.stats()["bytes"] / LIMIT) < 0.95:
    rig.missed_moment(f"the queue took {backlog:.0%} of its limit")

cluster.nodes[0].lose()
cluster.until(lambda view: view["copies_missing"])
is_whole = cluster.until(lambda view: not view["copies_missing"], 45)
rig.verdict(
    not is_whole,
    f"{cluster.view()['copies_missing']} copies are missing, "
    f"with a backlog of {backlog * 0.8 * NODES / (NODES - 1):.0%} of the nodes that are left",
)
