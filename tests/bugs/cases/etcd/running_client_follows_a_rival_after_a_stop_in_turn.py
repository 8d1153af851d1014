"""Three machines: one runs two nodes and etcd, and the others one node each. The nodes are stopped
in turn beside a running client. The first machine reboots, and its nodes start first.

The client follows their cluster: kept keys miss, and its put keeps the real members out.
--control: the nodes are stopped together.
"""

# marks: cores=2

import contextlib
import threading
import time

import leasehold
from tests.bugs import rig

k = rig.Cluster(4, 16, hosts="aabc", **rig.LEAN)
stored = rig.keep_all(k.c, [f"k{i}" for i in range(500)], 200)
client = k.client(timeout=0.5)


def write():
    while True:
        with contextlib.suppress(leasehold.Error):
            client.put(f"beat{time.time()}", b"x")
        time.sleep(0.02)


threading.Thread(target=write, daemon=True).start()
time.sleep(0.5)
for node in reversed(k.nodes):
    node.send(15)
    time.sleep(0 if rig.CONTROL else 1)
for node in k.nodes:
    node.process.wait()
k.etcd.empty()
for node in k.nodes[:2]:
    node.lose()
    node.start(wait=False)
time.sleep(4)
early = rig.tally(client, stored)
for node in k.nodes[2:]:
    node.start(wait=False)
time.sleep(5)
exited = sum(not node.running for node in k.nodes[2:])
rig.verdict(early["missing"], f"the running client read {dict(early)}; {exited} members exited")
