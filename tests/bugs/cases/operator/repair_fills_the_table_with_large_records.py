"""The records of `reads=1000` objects take 80% of three nodes' tables, beside small plain objects.
A machine is lost. Repair does not stop at 90% of the table, so the job's puts are all `Full`.
--control has no plain objects.
"""

# marks: open

import time

from tests.bugs import rig

cluster = rig.Cluster(3, 16, rejoin_wait="1s", **rig.LEAN)
assert not rig.fill(cluster.c, (f"k{i}" for i in range(14000)), bytes(100), 1000, reads=1000)
rig.fill(cluster.c, (f"plain/{i}" for i in range(0 if rig.CONTROL else 5000)), b"x")
cluster.nodes[0].lose()
cluster.until(lambda view: view["partitions_no_room"], 20)
time.sleep(8)
refused = rig.fill(cluster.c, (f"new/{i}" for i in range(100)), bytes(100), reads=1000)
rig.verdict(refused > 0, f"{refused} of 100 new puts are refused; {cluster.brief()}")
