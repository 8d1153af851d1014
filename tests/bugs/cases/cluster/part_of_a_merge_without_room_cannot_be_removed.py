"""A group's merge has had no room for a while, and every node is up. Looks for remove_prefix of a
few of its keys failing, on 5 nodes. --control has 6 nodes.
"""

import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(6 if rig.CONTROL else 5, 16, **rig.LEAN)
holders = cluster.chains()[0]
tag = cluster.tags()(*map(cluster.nodes.index, holders))


def keep(lot):
    keys = [f"group/{tag}{lot}/{i}" for i in range(600)]
    rig.keep_all(cluster.client(timeout=40), keys, 16 * rig.KiB)


keep("old")
for node in holders:
    node.kill()
keep("new")
for node in holders:
    node.start(wait=False)
rig.until(lambda: cluster.view()["partitions_no_room"], 60, "a merge with no room")
time.sleep(15)
try:
    removed = cluster.client(timeout=10).remove_prefix(f"group/{tag}old/11")
except leasehold.Unavailable as error:
    rig.verdict(True, f"remove_prefix: {error}")
rig.verdict(removed != 11, f"removed {removed} of 11")
