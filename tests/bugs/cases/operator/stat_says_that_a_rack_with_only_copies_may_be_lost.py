"""Nodes have no segments, as under deploy/slurm.sh, and one has died. `leasehold stat` says that
any one rack may be lost, though the other rack now has the only copies of half of the keys. That
rack is then lost. --control kills no node before.
"""

# marks: open

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 16, segment=None, each=lambda i: {"rack": f"r{i % 2}"}, **rig.LEAN)
kept = rig.keep_all(cluster.c, [f"key/{i}" for i in range(400)], 100)
if not rig.CONTROL:
    cluster.nodes[0].kill()
time.sleep(2)
said_safe = "Any one of them may be lost" in cluster.cli("stat").stdout
for node in cluster.nodes[1::2]:
    node.kill()
for node in cluster.nodes:
    if not node.running:
        node.start(wait=False)
cluster.settles(20)
counts = rig.tally(cluster.client(timeout=2), kept)
rig.verdict(said_safe and counts["right"] < len(kept), f"said safe: {said_safe}; {dict(counts)}")
