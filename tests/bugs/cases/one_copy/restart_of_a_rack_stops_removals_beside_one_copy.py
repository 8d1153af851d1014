"""The two nodes of a rack are stopped a second apart, as for an upgrade. The second had just been
chosen to record removals for the first one's values with copies=1, and no other node takes that
over. remove_prefix is then Unavailable until the rack is back, even for a prefix of the same job
that has only named keys. In the control the second node keeps running.
"""

# marks: open

import time
import warnings

import leasehold
from tests.bugs import rig

warnings.simplefilter("ignore", leasehold.PartialListing)
cluster = rig.Cluster(6, 64, each=lambda i: {"rack": f"r{i % 3}"}, **rig.LEAN)
cluster.c.put_many_under("job/rollouts/", [b"x"] * 100, keep=True, copies=1)
cluster.c.put_many({f"job/step1/{number}": b"x" for number in range(100)}, keep=True)
cluster.settle()
cluster.nodes[0].stop()
time.sleep(1)
if not rig.CONTROL:
    cluster.nodes[3].stop()
time.sleep(2)
try:
    removed = cluster.client().remove_prefix("job/step1/")
except leasehold.Error as error:
    rig.verdict(True, repr(error))
rig.verdict(False, f"{removed} keys were removed")
