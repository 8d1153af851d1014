"""Nodes have no segments, and one holds kept values with `copies=1`. It is paused while `leasehold
stop` runs. The stop must be refused, since a silent node may hold every copy of something. Looks
for one that exits with 0, and for values that are lost once all nodes run again. --control pauses
no node.
"""

# marks: open

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 32, segment=None, **rig.LEAN)
c, node = cluster.c, cluster.nodes[0]
stored = {}
for number in range(100):
    value = b"%d" % number
    stored[c.put_under("job/", value, keep=True, copies=1, near="h0")] = value
if not rig.until(lambda: node.stats()["objects"] == len(stored), 3):
    rig.missed_moment("some values went to other nodes")

if not rig.CONTROL:
    node.pause()
    cluster.until(lambda view: not all(member["up"] for member in view["members"]))
stop = cluster.cli("stop")
time.sleep(1)
node.resume()
time.sleep(3)
has_stayed = node.running
stopped = [each for each in cluster.nodes if not each.running]
for each in stopped:
    each.start(wait=False)
lost = cluster.settle()["lost_single_partitions"]
read = rig.tally(cluster.client(timeout=3), stored)
rig.verdict(
    stop.returncode == 0 or read["right"] < len(stored),
    f"stop exits {stop.returncode}; the node ran on: {has_stayed}; {lost} partitions were given "
    f"up; the values read {dict(read)}",
)
