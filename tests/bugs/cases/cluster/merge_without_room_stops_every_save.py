"""A group's merge fits on no node, and every node is up. Looks for a save of an unrelated prefix
that fails or lacks keys, and for a save of the group that succeeds without all of its keys.
--control: the merge fits.
"""

import leasehold
from tests.bugs import rig

from ._merge_without_room import stop_merge

cluster = rig.Cluster(4, 16, **rig.LEAN)
other = rig.keep_all(cluster.c, [f"other/{i}" for i in range(100)], 100)
keys, _ = stop_merge(cluster)
folder, lone = rig.folder(), rig.Node(64).client()
saved = cluster.cli("save", "other/", folder)
if saved.returncode:
    rig.verdict(True, f"save exits {saved.returncode}: {saved.stderr.strip()}")
lone.load(folder)

# Each key is on the head, on the layer or on both.
lacking, client = [], cluster.client(timeout=0.3)
for key in keys[199::100]:
    try:
        client.save(key, folder := rig.folder())
    except leasehold.Unavailable:
        continue
    lone.load(folder, replace=True)
    lacking += [] if lone.get(key) else [key]
counts = rig.tally(lone, other)
rig.verdict(counts["right"] < len(other) or lacking, f"{dict(counts)}; saves lack {lacking}")
