"""Four nodes stop in turn, and the last two take overwrites of a few keys. Both machines reboot.
Those writes are lost, and the other keys of their partitions wait for `recover`.
--control: only one reboots.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
tag = cluster.tags()(1, 2)
stored = rig.keep_all(cluster.c, [f"{tag}{i}" for i in range(10)], 100)
for node in cluster.nodes[:2]:
    node.stop()
stored[f"{tag}0"] = b"new"
cluster.client(timeout=40).put(f"{tag}0", b"new", keep=True)
for node in cluster.nodes[2:]:
    node.stop()
for node in cluster.nodes[2 + rig.CONTROL :]:
    node.lose()
for node in cluster.nodes:
    node.start(wait=False)
for node in cluster.nodes:
    node.await_ready()
cluster.recover()
lost = cluster.settle()["lost_partitions"]
counts = rig.tally(cluster.client(), stored)
if counts["right"] < len(stored) - bool(lost):
    rig.setup_failed(f"more than a counted loss of that write: {dict(counts)}")
rig.verdict(lost, f"{dict(counts)}; lost_partitions {lost}")
