"""A group of small kept keys is being merged, and fits in no node's object table. Two empty nodes
with four times the `max_objects` are added. Looks for the merge staying stuck.
--control gives those more memory too, which the group does not need.
"""

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
tag, holders = cluster.tags()(2, 3), cluster.nodes[2:]


def keep(lot):
    keys = [f"group/{tag}{lot}/{i}" for i in range(4700)]
    return rig.keep_all(cluster.client(timeout=40), keys, 8)


stored = keep("old")
for node in holders:
    node.kill()
stored |= keep("new")
for node in holders:
    node.start(wait=False)
rig.until(lambda: cluster.view()["partitions_no_room"], 60, "a merge with no room")
for _ in range(2):
    cluster.add(wait=False, max_objects=1 << 20, **({"memory": "64MiB"} if rig.CONTROL else {}))
ended = cluster.settles(60)
held = [each["objects"] for each in cluster.stats()]
rig.verdict(not ended, f"of {len(stored)} keys the nodes hold {held}: {cluster.brief()}")
