"""A rolling restart without segments evicts objects, because the restarted, empty node is not the
one that is filled.

Five nodes, no segments, 88% full of plain objects. Nothing is put afterwards. Each node in turn
gets SIGTERM and starts again at once, and the next waits for `ready`. The default is --copies 3,
at the same address.
--new-address: the default two copies, and each node comes back at another port, as a pod or a
replacement machine does.
--control: two copies at the same address.
"""

import sys
import time

from tests.bugs import rig
from tests.bugs.rig import MiB

MOVES = "--new-address" in sys.argv and not rig.CONTROL
copies = 2 if rig.CONTROL or MOVES else 3
cluster = rig.Cluster(5, 64, copies=str(copies), segment=None, **rig.FEW_THREADS)
keys = [f"k{i}" for i in range(int(5 * 64 * MiB * 0.88 / copies / 4000))]
c = cluster.client()
c.put_many({k: bytes(4000) for k in keys})
if not all(c.contains_many(keys)) or any(s["evictions"] for s in cluster.stats()):
    rig.setup_failed("the objects did not fit")
longest_absence = 0
for node in list(cluster.nodes):
    left_at = time.monotonic()
    node.stop()
    successor = cluster.add(wait=False, host=node.host) if MOVES else node.start(wait=False)
    rig.until(
        lambda: successor.logged().count("joining the") == (1 if MOVES else 2), 40, "its start"
    )
    longest_absence = max(longest_absence, time.monotonic() - left_at)
    if not successor.is_ready():
        rig.setup_failed("a node did not say ready")
    rig.say("restarted", node.host, cluster.brief())
cluster.settles()
found = rig.tally_results(cluster.client().contains_many(keys))
free = [round(100 * s["free_bytes"] / s["memory_bytes"]) for s in cluster.stats()]
if "miss" in found and longest_absence > 5:
    rig.missed_moment("a start outlasted --rejoin-wait, so copies were rightly made elsewhere")
rig.verdict(
    "miss" in found,
    f"{found.get('miss', 0)} of {len(keys)} objects lost in a rolling restart with no put; "
    f"free memory {free}%",
)
