"""A job holds 90% of its limit in plain values with `copies=1`, on two machines whose nodes are a
sixth full. Two more nodes are started on the second machine. Such values outlast moves, and nothing
needs their room. Looks for evictions in the next 65 s. In the control the values belong to no job.
"""

# marks: open

import time

from tests.bugs import rig

LIMIT, SIZE = 12 * rig.MiB, 16 * rig.KiB

cluster = rig.Cluster(2, 64, **rig.LEAN)
c = cluster.c
if not rig.CONTROL:
    c.create_job("job/", limit=LIMIT)
count = int(2 * LIMIT * 0.9 / SIZE)  # One copy costs half.
keys = [c.put_under("job/", bytes(SIZE), copies=1, near=f"h{n % 2}") for n in range(count)]
if not all(c.contains_many(keys)):
    rig.setup_failed("the job did not fit")

for _ in range(2):
    cluster.add(host="h1")
cluster.settle(quiet=3)
time.sleep(65)  # A node's share stands for a minute after a move.

left = sum(c.contains_many(keys))
evictions = [each["evictions"] for each in cluster.stats()]
rig.verdict(left < count, f"{left} of {count} values are left; evictions: {evictions}")
