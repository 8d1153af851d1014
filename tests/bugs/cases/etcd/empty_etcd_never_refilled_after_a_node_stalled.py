"""If one node of four or more stalls for a second while etcd is down, the nodes never refill an
etcd that comes back empty.

Four idle nodes, which all keep running. etcd is killed. One node is paused for 1 s, and goes on.
etcd is started empty, as the documents advise. --control leaves the pause out.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 128, **rig.LEAN)
etcd, nodes = cluster.etcd, cluster.nodes
keys = [f"k{i}" for i in range(1000)]
client = cluster.client(timeout=3)
rig.keep_all(client, keys, 100)
editor = next(s["address"] for s in client.stats() if s["cluster"]["editor"])
paused = next(node for node in nodes if node.address != editor)

etcd.kill()
time.sleep(1.5)
if not rig.CONTROL:
    paused.pause()
    time.sleep(1)
    paused.resume()
time.sleep(2)
etcd.empty()
stuck = not rig.until(lambda: etcd.ctl("get", "/leasehold/default/map/head").stdout, 30)
if any(node.process.poll() is not None for node in nodes):
    rig.setup_failed("a node ended")
rig.say("serving:", [s.get("ready") for s in client.stats()], "|", nodes[0].tail(1))
rig.verdict(stuck, "the map was not put back in 30 s" if stuck else "the map was put back")
