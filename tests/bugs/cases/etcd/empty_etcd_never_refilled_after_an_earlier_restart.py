"""A healthy, idle cluster of four never refills an empty etcd, if a node was restarted some time
before.

etcd is restarted once, with its data. Later one node is restarted on its segment, and the
cluster settles. Then etcd is lost and started empty, as the documents advise, with every node
running and none stalling. --control leaves the node's restart out.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 128, **rig.LEAN)
etcd, nodes = cluster.etcd, cluster.nodes
etcd.kill()
time.sleep(1)
etcd.start()
time.sleep(2)

# Any node will do but the editor and the one that it pings, which is the next in the list.
stats = cluster.client().stats()
at = next(i for i, s in enumerate(stats) if s["cluster"]["editor"])
node = next(n for n in nodes if n.address == stats[(at + 2) % 4]["address"])
if not rig.CONTROL:
    node.stop()
    node.start()
for _ in range(2):
    time.sleep(2)
    before = cluster.settle()

if cluster.view()["epoch"] != before["epoch"]:
    rig.missed_moment("the map was being edited")
etcd.empty()
stuck = not rig.until(lambda: etcd.ctl("get", "/leasehold/default/map/head").stdout, 30)
if any(n.process.poll() is not None for n in nodes):
    rig.setup_failed("a node ended")
rig.say(cluster.brief(), "|", nodes[0].tail(1))
rig.verdict(stuck, "the map was not put back in 30 s" if stuck else "the map was put back")
