"""The files of running nodes' segments are deleted, as systemd-logind does at a logout. The nodes
still report `has_segment`, so `leasehold stop` goes ahead without `--force`, and every kept object
ends with them. --control leaves the files.
"""

# marks: open

from pathlib import Path

from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN)
kept = rig.keep_all(cluster.c, [f"key/{i}" for i in range(300)], 100)
for node in [] if rig.CONTROL else cluster.nodes:
    Path(node.segment).unlink()
claims = [each["has_segment"] for each in cluster.stats()]
stop = cluster.cli("stop")
if stop.returncode == 0:
    for node in cluster.nodes:
        node.process.wait(30)
        node.start(wait=False)
cluster.settle()
counts = rig.tally(cluster.client(), kept)
rig.verdict(
    counts["right"] != len(kept),
    f"has_segment {claims}; stop exited with {stop.returncode}; {dict(counts)}",
)
