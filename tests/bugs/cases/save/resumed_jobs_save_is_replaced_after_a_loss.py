"""A job resumes from its save on a new cluster, as each Slurm job does. Two of the four machines
then reboot, and the same client's next save replaces the good one by what is left.
--control saves once on the new cluster before the loss, and the later save is then refused.
"""

import leasehold
from tests.bugs import rig

first, folder = rig.Cluster(2, 32, **rig.LEAN), rig.folder()
stored = rig.keep_all(first.c, [f"job/{i}" for i in range(3000)], 200)
first.c.save("job/", folder)
first.cli("stop").check_returncode()

cluster = rig.Cluster(4, 32, **rig.LEAN)
cluster.c.load(folder)
if rig.CONTROL:
    cluster.c.save("job/", folder)
for node in cluster.nodes[:2]:
    node.lose()
for node in cluster.nodes[:2]:
    node.start(wait=False)
cluster.until(lambda view: view["lost_partitions"] or view["partitions_to_recover"])
cluster.recover()
lost = cluster.settle()["lost_partitions"]
try:
    outcome = cluster.c.save("job/", folder)
except leasehold.Unavailable:
    outcome = "refused"
cluster.c.load(folder, replace=True)
counts = rig.tally(cluster.c, stored)
rig.verdict(
    counts["right"] < len(stored), f"{lost} partitions lost; save: {outcome}; then {dict(counts)}"
)
