"""A cluster of the last release, with a job and its save, is upgraded with all its objects. Looks
for a refusal of the job's next save to that folder. --control loads the save first.
"""

from pathlib import Path

import leasehold
from tests.bugs import rig

cluster = rig.upgraded_cluster("22cea20-with-a-save")
c, folder = cluster.c, Path(cluster.nodes[0].segment).parent / "save"
if c.get("job/kept/0") is None or cluster.view()["lost_partitions"]:
    rig.setup_failed("the upgrade lost data")
if rig.CONTROL:
    c.load(folder, replace=True)
try:
    rig.verdict(False, f"save gave {c.save('job/', folder)}")
except leasehold.Unavailable as error:
    rig.verdict(True, repr(error))
