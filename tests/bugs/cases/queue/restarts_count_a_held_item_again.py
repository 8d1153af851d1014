"""One taker holds items through three stops of the cluster, node by node. They are set aside after
that one delivery, with max_deliveries=2. --control hands them back before the stops.
"""

import time

from tests.bugs import rig

ITEMS = 60
cluster = rig.Cluster(4, 32, lease_ttl="6s", **rig.LEAN)
for number in range(4):
    cluster.client_on(number).queue("rollouts").put_many([b"first"] * 5)
for _ in range(ITEMS - 20):  # Each client picks a chain of its own.
    cluster.client().queue("rollouts").put(b"later")
queue = cluster.client(timeout=30).queue("rollouts", max_deliveries=2)
batch = queue.take(ITEMS, at_least=ITEMS, wait=10)
if rig.CONTROL:
    batch.hand_back()
for _ in range(3):
    for node in cluster.nodes:
        node.stop()
        time.sleep(1)
    for node in cluster.nodes:
        node.start(wait=False)
    cluster.settle(quiet=2)  # The taker renews meanwhile.
batch.hand_back()


def returned():
    stats = queue.stats()
    return stats["ready"] + stats["set_aside"] == ITEMS and stats


aside = rig.until(returned, 60, "the items' return")["set_aside"]
rig.verdict(aside, f"{aside} of {ITEMS} items were set aside after one delivery")
