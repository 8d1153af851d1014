"""A waiting node with a copied --advertise makes the cluster write off the real member at its next
clean restart.

Three nodes with --copies 1 and segments. A fourth is started with the first one's --advertise,
as from a copied config file. It neither joins nor fails nor says why. Later the first node is
restarted on its segment, which takes a second.
--control gives the fourth node its own address.
"""

import sys
import time

from tests.bugs import rig

copies = 2 if "--two-copies" in sys.argv else 1
cluster = rig.Cluster(3, 128, copies=copies, **rig.LEAN)
etcd, nodes = cluster.etcd, cluster.nodes
keys = [f"k{i}" for i in range(3000)]
stored = rig.keep_all(cluster.client(), keys, 100)

extra = rig.Node(
    128,
    wait=False,
    host="h3",
    etcd=etcd.url,
    copies=copies,
    advertise=None if rig.CONTROL else nodes[0].address,
    **rig.LEAN,
)
rig.say(
    "the new node is ready:",
    extra.is_ready(5),
    "| exit code:",
    extra.process.poll(),
    "| its log ends:",
    extra.tail(1),
)
cluster.settle()

nodes[0].stop()
time.sleep(1)
ready = nodes[0].start(wait=False).is_ready(15)
rig.say("the restarted node is ready:", ready, "|", cluster.brief())
counts = rig.tally(cluster.client(timeout=3), stored)
rig.verdict(
    counts["right"] < len(keys) or not ready,
    f"{len(keys) - counts['right']} of {len(keys)} kept keys unreadable: {dict(counts)}, "
    f"lost_partitions {cluster.view()['lost_partitions']}, restarted node ready: {ready}",
)
