"""Nodes are 60% full of kept objects and 25% of plain ones. One pair also has a kept group of a
third of a node, and one of that pair is lost. Repair tries the group's partition on each node in
turn, and each keeps the part that fitted. So every node ends 90% full of kept bytes, and most plain
objects are evicted. A node of another pair is then lost, and is not repaired, though the objects
would take under 75% of the nodes. --control has no group.
"""

# marks: open

import time

from tests.bugs import rig

NODES, MIB, SIZE = 16, 32, 16_000
cluster = rig.Cluster(NODES, MIB, rejoin_wait="1s", **rig.LEAN)
c, chains = cluster.c, cluster.chains()
head, tail = max(chains, key=chains.count)
tag = cluster.tags()(*map(cluster.nodes.index, (head, tail)))


def store(prefix, nodes_worth, **options):
    keys = [f"{prefix}/{i}" for i in range(int(nodes_worth * MIB * rig.MiB / SIZE))]
    if rig.fill(c, keys, bytes(SIZE), batch=50, **options):
        rig.setup_failed(f"{prefix} did not fit")
    return keys


def kept_mib():
    return sum(each["kept_bytes"] for each in cluster.stats()) // rig.MiB


store("kept", 0.6 * NODES / 2, keep=True)
store(f"group/{tag}", 0 if rig.CONTROL else 0.33, keep=True)
plain = store("plain", 0.25 * NODES / 2)
present, stored = sum(c.contains_many(plain)), kept_mib()

tail.lose()
time.sleep(20)
gone, held = present - sum(c.contains_many(plain)), kept_mib()

next(node for node in cluster.nodes if node not in (head, tail)).lose()
time.sleep(5)
cluster.until(lambda view: view["copies_missing"] < 100, 20)
rig.verdict(
    held > stored + MIB,
    f"kept bytes rose from {stored} to {held} MiB, {gone} of {present} plain objects are gone, "
    f"and after the next loss {cluster.view()['partitions_no_room']} partitions have no room",
)
