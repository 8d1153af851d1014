"""The nodes start once on wrong paths, take puts there, and start on their own segments again.
`recover`, sent by `admin`, writes off the wrong segments, which alone have those puts.
--control: it is sent by the command.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN)
right = list(cluster.nodes)


def restart(suffix):
    for node in right:
        node.kill()
    for node in right:
        node.start(wait=False, segment=node.segment + suffix)


stored = rig.keep_all(cluster.c, [f"older/{i}" for i in range(300)], 100)
restart("-wrong")
cluster.settle()
stored |= rig.keep_all(cluster.client(), [f"meanwhile/{i}" for i in range(300)], 100)
restart("")
rig.until(lambda: cluster.view()["nodes_to_recover"] == 3, 30, "their wait")
lost = cluster.view()["lost_partitions"]
cluster.cli("recover") if rig.CONTROL else cluster.client().admin({"op": "recover"})
if cluster.until(lambda view: view["lost_partitions"] > lost, 8):
    rig.verdict(True, f"more was written off: {cluster.brief()}")
for node in right:
    cluster.add(wait=False, segment=f"{node.segment}-wrong", host=node.host)
rig.until(lambda: cluster.cli("recover").returncode == 0, 120, "the merge")
cluster.settle(120)
counts = rig.tally(cluster.client(), stored)
rig.verdict(counts["right"] < len(stored), f"kept keys: {dict(counts)}")
