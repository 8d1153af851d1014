"""A machine is lost for good, and `--rejoin-wait` is 10 s. Every 6 s the editor is restarted, as a
rollout may do. Each new editor begins the wait again, and repair never starts.
--control: a node that is not the editor is restarted.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(6, 32, rejoin_wait="10s", **rig.LEAN)
rig.keep_all(cluster.c, [f"k{i}" for i in range(900)], 100)
lost, *rest = cluster.nodes
lost.lose()
began = time.monotonic()
for _ in range(5):
    time.sleep(6)
    editors = {each["address"] for each in cluster.stats() if each["cluster"]["editor"]}
    node = next(node for node in rest if (node.address in editors) != rig.CONTROL)
    node.stop()
    node.start(wait=False)
time.sleep(5)
missing = cluster.view()["copies_missing"]
rig.verdict(
    missing, f"{missing} copies are missing {time.monotonic() - began:.0f} s after the loss"
)
