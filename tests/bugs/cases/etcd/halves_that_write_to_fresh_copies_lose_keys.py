"""Each half of a stopped cluster runs alone, around a restore of etcd. A new node joins each, so
that fresh copies take the puts of the other half's partitions. Looks for kept keys that are gone
once all nodes are back. A half may refuse, and the whole cluster must then take those keys.
--control: the second half does not run alone.
"""

from tests.bugs import rig

from ._halves import unless_refused

cluster = rig.Cluster(4, 16, **rig.LEAN)
first = cluster.chains()[0]
second = [node for node in cluster.nodes if node not in first]
tag_of, stored, offered = cluster.tags(), {}, []
cluster.stop()
restore = cluster.etcd.back_up()


def run_alone(half, absent):
    for node in half:
        node.start(wait=False)
    for node in half:
        node.await_ready()
    cluster.add(wait=False).is_ready(15)
    tag = tag_of(*map(cluster.nodes.index, absent))
    keys = [f"{tag}{i}" for i in range(10)]
    offered.extend(keys)
    stored.update(unless_refused(rig.keep_all, cluster.client(timeout=10), keys, 100) or {})


run_alone(first, second)
for node in cluster.nodes:
    if node.running:
        node.stop()
restore()
if not rig.CONTROL:
    run_alone(second, first)
for node in cluster.nodes:
    if not node.running:
        node.start(wait=False)
lost = cluster.settle()["lost_partitions"]
refused = [key for key in offered if key not in stored]
stored.update(rig.keep_all(cluster.client(timeout=60), refused, 100))
counts = rig.tally(cluster.client(timeout=60), stored)
rig.allow_only(counts, "right", *(["missing"] if lost else []))
rig.verdict(counts["missing"] or lost, f"{dict(counts)}; lost_partitions {lost}")
