"""After `leasehold stop`, a new node and the seven old ones are started one at a time, each within
half of --rejoin-wait of the last. Such a start must lose nothing. Looks for kept values with
`copies=1` that are lost. --control adds no node.
"""

# marks: open

import time

from tests.bugs import rig

NODES, WAIT = 7, 8

cluster = rig.Cluster(NODES, 32, rejoin_wait=f"{WAIT}s", **rig.LEAN)
stored = {}
for number in range(100 * NODES):
    value, host = b"%d" % number, f"h{number % NODES}"
    stored[cluster.c.put_under("job/", value, keep=True, copies=1, near=host)] = value

cluster.stop()
members = list(cluster.nodes)
if not rig.CONTROL:
    cluster.add(wait=False)
for node in members:
    node.start(wait=False)
    time.sleep(WAIT / 2)
lost = cluster.settle()["lost_single_partitions"]

read = rig.tally(cluster.client(), stored)
rig.verdict(
    read["right"] < len(stored), f"the values read {dict(read)}; {lost} partitions given up"
)
