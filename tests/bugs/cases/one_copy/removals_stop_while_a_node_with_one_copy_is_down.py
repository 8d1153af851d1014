"""One of three nodes of 64 MiB is killed, and a job goes on placing a step's values with copies=1
and removing their prefix. Each removal leaves a mark in all 1,365 single partitions of that node,
and nothing drops one. After about 120, remove_prefix is Unavailable until the node is back or given
up. In the control the values have both copies.
"""

# marks: open

import warnings

import leasehold
from tests.bugs import rig

warnings.simplefilter("ignore", leasehold.PartialListing)
cluster = rig.Cluster(3, 64, **rig.LEAN)
client, copies = cluster.client_on(0), 2 if rig.CONTROL else 1
client.put_under("job/first/", b"x", copies=copies)
cluster.settle()
cluster.nodes[2].kill()
cluster.until(lambda view: not all(member["up"] for member in view["members"]))
for step in range(1, 301):
    try:
        client.put_many_under(f"job/step{step}/", [b"rollout"] * 10, keep=True, copies=copies)
        client.remove_prefix(f"job/step{step}/")
    except leasehold.Error as error:
        rig.verdict(True, f"step {step} raised {error!r}")
rig.verdict(False, "300 steps were placed and removed")
