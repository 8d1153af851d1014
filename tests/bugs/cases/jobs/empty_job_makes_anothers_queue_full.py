"""Two jobs' limits fit (21 of 21.6 MiB). One is empty. The other puts tiny items in one queue.
Looks for `Full` under 90% of its limit. --control leaves out the empty job.
"""

import leasehold
from tests.bugs import rig

c = rig.Cluster(3, 16, max_objects=40000, **rig.LEAN).c
c.create_job("a/", limit=6 * rig.MiB)
rig.CONTROL or c.create_job("b/", limit=15 * rig.MiB)
queue = c.queue("a/q")
try:
    while True:
        queue.put_many([b"x"] * 50)
except leasehold.Full as error:
    rig.say(error)
job = c.jobs()["a/"]
used = job["used_bytes"] / job["limit"]
rig.verdict(used < 0.9, f"Full at {used:.0%} of its limit, with {job['objects']} objects")
