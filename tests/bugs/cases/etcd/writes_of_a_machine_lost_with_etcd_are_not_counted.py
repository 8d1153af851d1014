"""Two of three nodes crash. The third takes in a new node, and they overwrite every key. Those two
machines are lost together with etcd, and the first comes back empty. The nodes that crashed serve
the old values, and no loss is counted. --control: etcd keeps its data.
"""

# marks: open

from tests.bugs import rig

k = rig.Cluster(3, 32, **rig.LEAN)
keys = [f"k{i}" for i in range(300)]
k.c.put_many(dict.fromkeys(keys, b"old"), keep=True)
first = list(k.nodes)
for node in first[1:]:
    node.kill()
added = k.add(wait=False)
expected = dict.fromkeys(keys, b"new")
first[0].client(timeout=30).put_many(expected, keep=True)
k.etcd.kill()
for node in (first[0], added):
    node.lose()
k.etcd.start() if rig.CONTROL else k.etcd.empty()
for node in first:
    node.start(wait=False)
rig.until(lambda: all(node.is_ready(0) for node in first), 20)
reads, lost = rig.tally(k.client(timeout=2), expected), k.view()["lost_partitions"]
rig.verdict(reads["wrong"] and not lost, f"{dict(reads)}; lost_partitions {lost}")
