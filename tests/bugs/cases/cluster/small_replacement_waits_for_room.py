"""Three nodes are 80% full of kept objects. One is lost, and a node of a quarter of its size takes
its place, so the cluster cannot hold every copy. The new node must not say `ready`, since the next
step of a rollout would then lose data. It must serve, say why it waits, and be ready once there is
room.
--control: the new node is as large as the old one.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 32, rejoin_wait="1s", **rig.LEAN)
keys = [f"{'ab'[i % 2]}{i}" for i in range(int(3 * 32 * 256 / 2 * 0.8))]
stored = rig.keep_all(cluster.c, keys, 4096)
node = cluster.nodes[0]
node.lose()
node.start(wait=False, memory="32MiB" if rig.CONTROL else "8MiB")
wrong = []
if not rig.CONTROL:
    if not rig.until(lambda: "repair has no room" in node.logged(), 15):
        wrong.append("its log does not give the cause")
    if node.is_ready(2):
        wrong.append("it is ready while copies are missing")
if (counts := rig.tally(cluster.c, stored))["right"] < len(stored):
    wrong.append(f"the keys read as {dict(counts)}")
if not rig.CONTROL:
    cluster.c.remove_prefix("a")
if not node.is_ready(20):
    wrong.append("it is not ready, though there is room")
rig.verdict(bool(wrong), f"{wrong}: {cluster.brief()}")
