"""A page of a running node's partition states turns to zeros, and another node restarts cleanly.
Looks for kept keys that miss. --control changes no page.
"""

# marks: open

from tests.bugs import rig

PAGE = 4096

cluster = rig.Cluster(3, 16, **rig.LEAN)
kept = rig.keep_all(cluster.c, [f"key/{n}" for n in range(4000)], 100)
damaged, other = cluster.nodes[:2]
with open(damaged.segment, "r+b") as file:
    file.seek(9 * PAGE)  # It cuts no state between its numbers and its check.
    file.write(bytes(0 if rig.CONTROL else PAGE))
other.stop()
other.start(wait=False).is_ready(10)
if not damaged.running:
    damaged.start(wait=False)
cluster.settles(20)
read = rig.tally(cluster.client(timeout=3), kept)
view = cluster.view()
rig.verdict(
    read["missing"],
    f"{dict(read)}; {view['copies_missing']} copies and {view['lost_partitions']} partitions "
    "are said to be missing",
)
