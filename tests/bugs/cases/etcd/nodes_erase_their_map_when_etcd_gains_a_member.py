"""A healthy etcd of one member is given a learner, the first step of growing or moving it. Nodes
that still remember its old size take it for a backup, and erase the map. With a member down, it is
away for over 5 s. The race may miss. --control adds no learner.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(7, 16, rejoin_wait="1s", **rig.LEAN)
for node in cluster.nodes[3:]:
    node.stop()
    cluster.settle(quiet=0.2)
for node in cluster.nodes[:3]:  # Real nodes have not all started in the same instant.
    node.stop()
    node.start()
cluster.settle()
# Each node asks for etcd's size every 5 s. The editor must not be the last to learn it.
if not rig.CONTROL:
    peer = f"--peer-urls=http://{rig.free_address()}"
    cluster.etcd.ctl("member", "add", "second", "--learner", peer).check_returncode()
time.sleep(7)
erased = sum("gone back to a backup" in node.logged() for node in cluster.nodes)
joins = cluster.add(wait=False).is_ready(20)
rig.say(*(node.tail() for node in cluster.nodes[:3]))
rig.verdict(erased or not joins, f"{erased} nodes erased the map; a new node joins: {joins}")
