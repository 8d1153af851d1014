"""Two nodes of four are killed, and the other two take new puts for them. One of the two returns,
and is killed again. Now a sixth of all new puts are `Unavailable`, for as long as both stay away,
though the same two nodes are up and empty. --control: it does not return in between. --long: the
puts come after the --rejoin-wait.
"""

import sys
import time

from tests.bugs import rig

cluster = rig.Cluster(4, 32, **rig.LEAN)
writer = cluster.client(timeout=3)
first, second = cluster.nodes[:2]


def put(prefix):
    items = {f"{prefix}/{i}": b"rollout" for i in range(1000)}
    return rig.tally_results(writer.put_many(items, return_exceptions=True))


for node in first, second:
    node.kill()
    rig.say(put(node.port))
if not rig.CONTROL:
    second.start()
    rig.until(lambda: not cluster.view()["partitions_unavailable"], 20, "the merge")
    rig.say(put("back"))
    second.kill()
time.sleep(85 if "--long" in sys.argv else 2)
results = put("new")
chainless = sum(not chain for chain in cluster.chains())
rig.verdict(
    results["ok"] < 1000, f"new puts: {dict(results)}; {chainless} partitions have no chain"
)
