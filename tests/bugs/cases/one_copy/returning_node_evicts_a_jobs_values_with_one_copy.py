"""A job uses a sixteenth of its limit for plain values with copies=1, in a nearly empty cluster.
Their node is stopped, another joins, and the first is back on its segment well within its
--rejoin-wait. Its other copies have been made elsewhere by then, so its share of the job is 0, and
it evicts every one of those values. They miss, and no loss is counted. In the control there is no
job.
"""

# marks: open

import os
import time

from tests.bugs import rig

cluster = rig.Cluster(4, 128, **rig.LEAN)
if not rig.CONTROL:
    cluster.c.create_job("job/", 64 * rig.MiB)
writer = cluster.client_on(2)
values = [os.urandom(64 * rig.KiB) for _ in range(128)]
stored = {writer.put_under("job/", value, copies=1): value for value in values}
cluster.settle()
node = max(cluster.nodes, key=lambda each: each.stats()["objects"])

stopped = time.monotonic()
node.stop()
cluster.add()
cluster.settle()
node.start()
if (away := time.monotonic() - stopped) > 60:
    rig.missed_moment("the repair took most of the node's --rejoin-wait")
cluster.settle()
reads, given_up = rig.tally(cluster.client(), stored), cluster.view()["lost_single_partitions"]
rig.verdict(
    reads["right"] < len(stored),
    f"back after {away:.0f} s: {dict(reads)}, and {given_up} partitions were given up",
)
