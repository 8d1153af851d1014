"""Three machines have two nodes each. All nodes crash, and the first machine, which also has etcd,
comes back empty. Its nodes are started 9 s before the others, while one client, which knew the
cluster, goes on putting. The client moves to the new cluster, where kept keys miss with no loss
counted, and its puts make the four nodes that have every object exit. --control: etcd keeps its
data.
"""

# marks: cores=2

import contextlib
import threading
import time

import leasehold as lh
from tests.bugs import rig

k = rig.Cluster(6, 32, hosts=["a", "a", "b", "b", "c", "c"], **rig.LEAN)
expected = rig.keep_all(k.c, [f"k{i}" for i in range(500)], 200)


def write():
    client = k.client(timeout=1)
    while True:
        with contextlib.suppress(lh.Error):
            client.put("heartbeat", b"x")
        time.sleep(0.2)


threading.Thread(target=write, daemon=True).start()
time.sleep(1)
k.etcd.kill()
for node in k.nodes:
    node.kill()
for node in k.nodes[:2]:
    node.lose()
k.etcd.start() if rig.CONTROL else (k.etcd.start(), k.etcd.empty())
for node in k.nodes[:2]:
    node.start(wait=False)
time.sleep(9)
for node in k.nodes[2:]:
    node.start(wait=False)
rig.until(lambda: rig.tally(k.client(timeout=2), expected)["right"] == len(expected), 25)
reads = rig.tally(k.client(timeout=2), expected)
rig.say([node.process.poll() for node in k.nodes], k.nodes[-1].tail(1), k.brief())
rig.verdict(reads["right"] < len(expected), f"kept keys: {dict(reads)}")
