"""A group of small kept keys is being merged, and fits in no node's object table. Every node is up.
Looks for remove_prefix of that group, which is the way out, failing for 25 s.
--control fills memory with large values instead.
"""

# marks: open

import time

import leasehold
from tests.bugs import rig

count, size = (600, 16 * rig.KiB) if rig.CONTROL else (7000, 8)
cluster = rig.Cluster(4, 16, **rig.LEAN)
tag, holders = cluster.tags()(2, 3), cluster.nodes[2:]


def keep(lot):
    keys = [f"group/{tag}{lot}/{i}" for i in range(count)]
    rig.keep_all(cluster.client(timeout=40), keys, size)


keep("old")
for node in holders:
    node.kill()
keep("new")
for node in holders:
    node.start(wait=False)
rig.until(lambda: cluster.view()["partitions_no_room"], 60, "a merge with no room")
client, errors, end = cluster.client(timeout=10), [], time.monotonic() + 25
while time.monotonic() < end:
    try:
        rig.verdict(False, f"removed {client.remove_prefix('group/')}, at try {len(errors) + 1}")
    except leasehold.Unavailable as error:
        errors.append(error)
left = [each["objects"] for each in cluster.stats()]
rig.verdict(True, f"{len(errors)} removals failed, and the nodes hold {left}: {errors[-1]}")
