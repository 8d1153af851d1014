"""A node is lost while a backlog fills the others, so each refuses some repair. The backlog is
consumed, the node returns empty, and the cluster is whole and even. Then another is drained. All of
its copies go to the node that returned, which evicts for them, while the rest have room for them.
--control has no backlog.
"""

# marks: open

import time

from tests.bugs import rig

NODES, MIB, SIZE = 12, 32, 8000
cluster = rig.Cluster(NODES, MIB, rejoin_wait="1s", **rig.LEAN)
c, (returning, leaving) = cluster.c, cluster.nodes[:2]


def store(prefix, share, **options):
    keys = [f"{prefix}/{i}" for i in range(int(share * NODES / 2 * MIB * rig.MiB / SIZE))]
    rig.fill(c, keys, bytes(SIZE), batch=200, **options)
    return keys


backlog = store("rollout", 0 if rig.CONTROL else 0.92, reads=1)
returning.lose()
time.sleep(4)
c.get_many(backlog)
returning.start()
cluster.settle()

plain = store("plain", 0.8)
present = sum(c.contains_many(plain))
if (drained := cluster.cli("drain", leaving.address)).returncode:
    rig.setup_failed(drained.stderr)

held = sorted(member["partitions"] for member in cluster.view()["members"])
evicted = sum(each["evictions"] for each in cluster.stats())
rig.verdict(
    evicted > present / 50,
    f"the nodes hold {held} partitions, and evicted {evicted} copies of {present} objects",
)
