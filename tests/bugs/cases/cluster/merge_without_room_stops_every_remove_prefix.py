"""A group's merge fits on no node, and every node is up. Looks for remove_prefix failing for an
unrelated prefix, or for that group, which is the way to make room, and for a removed key that is
back once the merge has ended. --control: the merge fits.
"""

import leasehold
from tests.bugs import rig

from ._merge_without_room import stop_merge

cluster = rig.Cluster(4, 16, **rig.LEAN)
rig.keep_all(cluster.c, [f"other/{i}" for i in range(100)], 100)
stored, _ = stop_merge(cluster, removes=10)
client = cluster.client(timeout=15)
try:
    counts = [client.remove_prefix(prefix) for prefix in ("other/", "group/")]
except leasehold.Unavailable as error:
    rig.verdict(True, f"remove_prefix: {error}")
cluster.settle()
left = [*client.scan("other/"), *client.scan("group/")]
rig.verdict(
    left or counts != [100, len(stored)], f"removed {counts}, and {len(left)} keys are left"
)
