"""Each half of a stopped cluster runs alone around a restore of etcd, and is given new nodes. Looks
for kept keys from before the stop that are gone once all nodes are back. --control: etcd is not
restored, and the second half does not run alone.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
first = cluster.chains()[0]
second = [node for node in cluster.nodes if node not in first]
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(2000)], 50)
for node in second:
    node.kill()
time.sleep(5)  # Fresh copies stand in for them.
cluster.cli("stop", "--force").check_returncode()
for node in first:
    node.process.wait(60)
restore = cluster.etcd.back_up()


def run_alone(half, new_nodes):
    for node in half:
        node.start(wait=False)
    for node in half:
        node.is_ready(15)
    for _ in range(new_nodes):
        cluster.add(wait=False)
    time.sleep(18)  # Copies move to the new nodes.
    new = [f"new{new_nodes}/{i}" for i in range(100)]
    rig.fill(cluster.client(timeout=3), new, b"x", keep=True)


run_alone(first, 3)
for node in cluster.nodes:
    if node.running:
        node.kill()
if not rig.CONTROL:
    restore()
    run_alone(second, 4)
for node in cluster.nodes:
    if not node.running:
        node.start(wait=False)
cluster.settles(90)
counts = rig.tally(cluster.client(timeout=30), stored)
rig.verdict(counts["right"] != len(stored), f"{dict(counts)}; {cluster.brief()}")
