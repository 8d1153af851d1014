"""Three nodes are 80% full of kept objects. One is lost, and a node of a quarter of its size takes
its place. The cluster cannot hold every copy, so the new node never says `ready`, and a rollout
that waits for it stops there.
--control: the new node is as large as the old one.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 32, rejoin_wait="1s", **rig.LEAN)
rig.keep_all(cluster.c, [f"k{i}" for i in range(int(3 * 32 * 256 / 2 * 0.8))], 4096)
node = cluster.nodes[0]
node.lose()
is_ready = node.start(wait=False, memory="32MiB" if rig.CONTROL else "8MiB").is_ready(20)
rig.verdict(not is_ready, f"the new node is {'' if is_ready else 'not '}ready: {cluster.brief()}")
