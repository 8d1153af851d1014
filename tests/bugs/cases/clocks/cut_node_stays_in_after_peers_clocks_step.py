"""The clocks of two nodes step back 30 s while the cluster idles. The third is then cut from its
peers (it still reaches etcd). Neither complains of it, so puts to its partitions fail for as
long as the step.
--control: no step.
"""

# marks: cores=2

import threading
import time

import leasehold as lh
from tests.bugs import rig

k = rig.Cluster(3, 32, each=lambda i: {"clock": rig.Clock()})
keys = [f"k{i}" for i in range(300)]
k.c.put_many(dict.fromkeys(keys, b"old"))
victim = next(node for node in k.nodes if not node.stats()["cluster"]["editor"])
client = lh.Client(
    ",".join(n.address for n in k.nodes if n is not victim), transport="tcp", timeout=3
)
client.get("k0")
for node in k.nodes:
    node.clock.step(0 if rig.CONTROL or node is victim else -30)
time.sleep(1)
peer = next(node for node in k.nodes if node is not victim)
seen = len(peer.logged())
rig.nft(
    "table inet t {\nchain c {\ntype filter hook input priority 0;\n"
    f"tcp dport {victim.port} drop\ntcp sport {victim.port} drop\n}}\n}}\n"
)
began, went_on = time.time(), []


def put():
    if rig.until(lambda: client.put_many(dict.fromkeys(keys, b"new")), 50):
        went_on.append(time.time() - began)


putter = threading.Thread(target=put)
putter.start()
rig.until(lambda: f"{victim.address} is down" in peer.logged()[seen:], 50)
took = time.time() - began
putter.join()
rig.verdict(
    took > 8 or not went_on or went_on[0] > 8,
    f"the node was out {took:.1f} s after the cut, and puts went on after {went_on} s",
)
