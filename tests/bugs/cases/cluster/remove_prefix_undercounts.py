"""remove_prefix succeeds with too low a count while both copies of some keys are down.

Two of four nodes crash. The call removes every key, as it should, but leaves those that it could
not see out of "how many did exist", and gives no sign of that. --control crashes one node.
"""

import time
import warnings

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(4, 64, socket_dir="none", **rig.FEW_THREADS)
keys = [f"job/{i}" for i in range(400)]
cluster.c.put_many(dict.fromkeys(keys, b"x"), keep=True)
victims = cluster.nodes[: 1 if rig.CONTROL else 2]
for node in victims:
    node.kill()
time.sleep(2)
with warnings.catch_warnings(record=True):
    reachable = len(list(cluster.c.scan("job/")))
with warnings.catch_warnings(record=True) as warned:
    warnings.simplefilter("always")
    count = cluster.c.remove_prefix("job/")
partial = any(each.category is lh.PartialListing for each in warned)
for node in victims:
    node.start(wait=False)
for node in victims:
    node.await_ready()
gone = cluster.c.contains_many(keys).count(False)
rig.verdict(
    gone < len(keys) or count != reachable or partial != (count < gone),
    f"remove_prefix said {'at least ' * partial}{count}, and removed {gone} of {len(keys)}",
)
