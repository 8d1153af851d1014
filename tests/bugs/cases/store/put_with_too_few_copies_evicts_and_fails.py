"""With too few nodes up for any put to succeed, a put still evicts the last copies of plain
objects.

Two nodes of 64 MiB hold 60 plain objects of 1 MiB. One machine is lost, and the map says so. Only
then does a put of 48 MiB begin, and it fails. The machine returns empty. --control leaves the put
out.
"""

import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(2, 64, **rig.FEW_THREADS)
cluster.settle()
stored = {f"plain/{number}": rig.value(str(number), MiB) for number in range(60)}
cluster.client().put_many(stored)
cluster.nodes[1].lose()
if not cluster.until(lambda view: sum(member["up"] for member in view["members"]) == 1):
    rig.setup_failed("the node was not marked down")
time.sleep(3)

if not rig.CONTROL:
    try:
        cluster.client(timeout=2).put("large", bytes(48 * MiB))
        rig.missed_moment("the put succeeded")
    except lh.Unavailable:
        pass
cluster.nodes[1].start()
cluster.settle()
counts = rig.tally(cluster.client(), stored)
rig.verdict(
    counts["right"] < len(stored) - 1, f"with no put stored, the objects are {dict(counts)}"
)
