"""A cluster is stopped, and one machine reboots. Its node starts first, and each other once the
last is `ready`. All are ready while that node still lacks copies. --control: it starts last.
"""

from tests.bugs import rig

cluster = rig.Cluster(6, 64, repair_rate="512KiB", **rig.LEAN)
rig.keep_all(cluster.c, [f"k{i}" for i in range(1000)], 28 * rig.KiB)
chains = [tuple(chain) for chain in cluster.chains()]
partner, rebooted = max(set(chains), key=chains.count)
had = rebooted.stats()["objects"]
cluster.stop()
rebooted.lose()
order = sorted(cluster.nodes, key=lambda node: (node is not rebooted, node is partner))
for node in order[:: -1 if rig.CONTROL else 1]:
    node.start()
has = rebooted.stats()["objects"]
rig.verdict(has < had, f"all were ready when it had {has} of its {had} objects")
