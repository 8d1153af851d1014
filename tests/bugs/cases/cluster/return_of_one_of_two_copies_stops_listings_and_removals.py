"""Both nodes of some partitions crash. Listings are then partial, and `remove_prefix` works. One of
the two comes back, and its copy waits to be compared with the other's. Clients take it for the
source of a merge, which it refuses to be, so every listing and every `remove_prefix` now fails,
until the second node is back or forgotten. --control: neither comes back.
"""

# marks: open

import time
import warnings

import leasehold
from tests.bugs import rig

warnings.simplefilter("ignore", leasehold.PartialListing)

cluster = rig.Cluster(6, 32, **rig.LEAN)
rig.keep_all(cluster.c, [f"job/step{step}/{i}" for step in range(2) for i in range(300)], 100)
pair = cluster.chains()[0]
client = cluster.client(timeout=5)


def outcomes(step):
    seen = {}
    for name, call in {"list": client.list, "remove_prefix": client.remove_prefix}.items():
        try:
            call(f"job/step{step}/")
            seen[name] = "ok"
        except leasehold.Unavailable:
            seen[name] = "Unavailable"
    return seen


for node in pair:
    node.send(9)
for node in pair:
    node.process.wait()
cluster.until(lambda view: sum(member["up"] for member in view["members"]) == 4)
time.sleep(3)
if set((before := outcomes(0)).values()) != {"ok"}:
    rig.setup_failed(f"with both down: {before}")

if not rig.CONTROL:
    pair[0].start(wait=False)
    cluster.until(lambda view: sum(member["up"] for member in view["members"]) == 5)
time.sleep(5)
if not cluster.view()["partitions_unavailable"]:
    rig.missed_moment("the first to return had the last copy")
after = outcomes(1)
rig.verdict(after != before, f"with both down: {before}; then: {after}")
