"""One node of three restarts. While it is away, a job puts 90% of its limit in plain values with
`copies=1`, on nodes that are then a sixth full. Looks for values that the other two evict when it
returns. In the control the values belong to no job.
"""

# marks: open

import time

from tests.bugs import rig

LIMIT, SIZE = 12 * rig.MiB, 16 * rig.KiB

cluster = rig.Cluster(3, 64, **rig.LEAN)
c, node = cluster.c, cluster.nodes[0]
if not rig.CONTROL:
    c.create_job("job/", limit=LIMIT)
c.remove(c.put_under("job/", b"", copies=1))
node.stop()
time.sleep(1)
count = int(2 * LIMIT * 0.9 / SIZE)  # One copy costs half.
keys = [c.put_under("job/", bytes(SIZE), copies=1) for _ in range(count)]
if not all(c.contains_many(keys)):
    rig.setup_failed("the job did not fit")

node.start()
cluster.settle(quiet=3)
left = sum(c.contains_many(keys))
evictions = [each["evictions"] for each in cluster.stats()]
rig.verdict(left < count, f"{left} of {count} values are left; evictions: {evictions}")
