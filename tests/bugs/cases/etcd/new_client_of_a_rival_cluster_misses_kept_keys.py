"""Three machines have two nodes each. All nodes crash, and the first machine, which also has etcd,
comes back empty. Its nodes start a cluster, in which kept keys miss for a new client, with no loss
counted. --control: the client is one that knew the old cluster.
"""

from tests.bugs import rig

k = rig.Cluster(6, 32, hosts="aabbcc", **rig.LEAN)
client = k.client(timeout=4)
expected = rig.keep_all(client, [f"k{i}" for i in range(100)], 200)
k.etcd.kill()
for node in k.nodes:
    node.lose() if node.host == "a" else node.kill()
k.etcd.empty()
for node in [node.start(wait=False) for node in k.nodes[:2]]:
    node.is_ready(5)
reads = rig.tally(client if rig.CONTROL else k.client(), expected)
rig.verdict(reads["missing"], f"kept keys: {dict(reads)}")
