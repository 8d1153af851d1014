"""remove_prefix succeeds with too low a count while both copies of some keys are down.

Two of four nodes crash. The call removes every key, as it should, but leaves those that it could
not see out of "how many did exist", and gives no sign of that. --control crashes one node.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 64, socket_dir="none", **rig.FEW_THREADS)
keys = [f"job/{i}" for i in range(400)]
cluster.c.put_many(dict.fromkeys(keys, b"x"), keep=True)
victims = cluster.nodes[: 1 if rig.CONTROL else 2]
for node in victims:
    node.kill()
time.sleep(2)
count = cluster.c.remove_prefix("job/")
for node in victims:
    node.start(wait=False)
for node in victims:
    node.await_ready()
gone = cluster.c.contains_many(keys).count(False)
rig.verdict(count != gone, f"remove_prefix said {count}, and removed {gone} of {len(keys)}")
