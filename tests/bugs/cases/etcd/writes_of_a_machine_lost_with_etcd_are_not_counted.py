"""Two of three nodes crash. The third takes in a new node, and they overwrite every key. Those two
machines are lost together with etcd, and the first comes back empty. The nodes that crashed serve
the old values, and no loss is counted. --control: etcd keeps its data.
"""

from tests.bugs import rig

k = rig.Cluster(3, 32, **rig.LEAN)
keys = [f"k{i}" for i in range(300)]
k.c.put_many(dict.fromkeys(keys, b"old"), keep=True)
first = list(k.nodes)
for node in first[1:]:
    node.kill()
added = k.add(wait=False)
writer = first[0].client(timeout=10)
results = writer.put_many(dict.fromkeys(keys, b"new"), keep=True, return_exceptions=True)
expected = {key: b"new" for key, each in zip(keys, results, strict=True) if isinstance(each, int)}
rig.say(added.tail(1))
if not expected and "`leasehold forget`" not in added.logged():
    rig.verdict(True, "the new node neither joined nor said why")
k.etcd.kill()
for node in (first[0], added):
    node.lose()
k.etcd.start() if rig.CONTROL else k.etcd.empty()
for node in first:
    node.start(wait=False)
rig.until(lambda: all(node.is_ready(0) for node in first), 20, "the restart")
reads, lost = rig.tally(k.client(timeout=2), expected), k.view()["lost_partitions"]
# A key whose overwrite was refused may have either value, but must have one.
reads["missing"] = k.client(timeout=2).get_many(keys, return_exceptions=True).count(None)
rig.verdict(
    (reads["wrong"] or reads["missing"]) and not lost,
    f"{len(expected)} overwrites were acknowledged: {dict(reads)}; lost_partitions {lost}",
)
