"""A group's merge fits on no node, and every node is up. Looks for a save of an unrelated prefix
that fails or lacks keys, and for a save of the group that succeeds without all of its keys.
--control: the merge fits.
"""

import leasehold
from tests.bugs import rig
from tests.recorder.layout import partition

from ._merge_without_room import stop_merge

cluster = rig.Cluster(4, 16, **rig.LEAN)
stuck = partition(cluster.tags()(2, 3))
names = (f"other/{i}" for i in range(100))
other = rig.keep_all(cluster.c, [key for key in names if partition(key) != stuck], 100)
keys, _ = stop_merge(cluster)
folder, lone = rig.folder(), rig.Node(64).client()
try:
    cluster.client().save("other/", folder)
except leasehold.Unavailable as error:
    rig.verdict(True, f"the save failed: {error}")
lone.load(folder)

# Each is on the head, on the layer or on both, and is a prefix of no other key.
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
