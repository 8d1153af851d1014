"""A drain that was rightly refused for lack of room is accepted once a node has been restarted.

Three nodes are 70% full of kept objects, so two cannot hold them. `drain` is refused. One node
is restarted on its segment, and the cluster settles. `drain` is tried again, up to 12 times,
since any node may get the request. --control leaves the restart out.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(3, 64, **rig.LEAN)
nodes = cluster.nodes
rig.keep_all(cluster.client(), [f"k{i}" for i in range(8600)], 8192)
time.sleep(1)


def accepted():
    return any(
        cluster.cli("drain", nodes[0].address, "--no-wait").returncode == 0 for _ in range(12)
    )


for node in nodes[1:]:
    if accepted():
        rig.setup_failed("the drain was accepted before the restart")
    if not rig.CONTROL:
        node.stop()
        node.start()
    time.sleep(1)
    cluster.settle()
    if accepted():
        time.sleep(8)
        kept = [round(100 * s["kept_bytes"] / s["memory_bytes"]) for s in cluster.client().stats()]
        rig.verdict(
            True, f"the drain was accepted; 8 s later the nodes are {kept}% kept: {cluster.brief()}"
        )
rig.verdict(False, "the drain was always refused")
