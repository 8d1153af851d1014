"""Machines are taken in turn, as the runbook says. The first node restarts on its segment, and a
job removes an old step's values with one copy meanwhile. The node says `ready`, and no copy is
missing, though those removals are still being merged into its single partitions. The next machine,
which has no such values, is then rebooted, and the first node's values are given up. --control: the
reboot also waits until `partitions_repairing` is 0.
"""

import warnings
from pathlib import Path

import leasehold
from tests.bugs import rig

from . import _held

warnings.simplefilter("ignore", leasehold.PartialListing)

cluster = rig.Cluster(3, 256, **rig.LEAN)
first, second = cluster.nodes[:2]
values = _held.put_on(cluster, 0, 300, "job/step2/")
with cluster.client_on(0) as writer:
    for _ in range(400):
        writer.put_many_under("job/step1/", [b"rollout"] * 5000, keep=True, copies=1)
cluster.settle()

first.stop()
_held.await_down(cluster, first)
cluster.c.remove_prefix("job/step1/")
first.start()
view = cluster.until(lambda view: view["copies_missing"] == 0 and view)
rig.say(f"it is ready and no copy is missing, with {view['partitions_repairing']} still repairing")
if rig.CONTROL:
    cluster.settle()

second.stop()
Path(second.segment).unlink()
second.start()
view = cluster.settle()

fates = _held.fates(cluster.client(timeout=3), values)
rig.verdict(
    fates != {"whole": len(values)},
    f"the first node's values: {fates}; lost_single_partitions {view['lost_single_partitions']}",
)
