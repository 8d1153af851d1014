"""A restarted node evicts a job's objects for a put of no job, before it has read the map (J3).

The nodes are full of plain keys of no job, and the job is at an eighth of its limit. All crash and
restart while one put is being retried. In the control that put begins once they are ready.
"""

# marks: open

import threading

from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(4, 32, **rig.LEAN)
c, tag = cluster.client(timeout=30), cluster.tags()(0, 1)
c.create_job("job/", limit=32 * MiB)
mine = {key: rig.value(key, 20_000) for key in (f"job/{tag}/{i}" for i in range(200))}
c.put_many(mine)
rig.churn(c, 200)
if rig.tally(c, mine)["right"] < len(mine):
    rig.setup_failed("the churn has evicted the job's objects")
rig.churn(c, 200)

for node in cluster.nodes:
    node.kill()
writer = threading.Thread(target=c.put, args=(f"other/{tag}", bytes(6 * MiB)))
if not rig.CONTROL:
    writer.start()
for node in cluster.nodes:
    node.start(wait=False)
cluster.settle()
if rig.CONTROL:
    writer.start()
writer.join()
missing = rig.tally(c, mine)["missing"]
others = len(c.list("churn/", 0, 10_000).objects)
rig.verdict(missing, f"{missing} of the job's {len(mine)} keys miss; {others} of no job remain")
