"""One of two nodes is down, and the other gives items their last delivery. Then its machine is
lost, the first returns, and the items are ready again. --control: both are up for the delivery.
"""

from tests.bugs import rig

ITEMS = 40
cluster = rig.Cluster(2, 32, lease_ttl="3s", rejoin_wait="1s", **rig.LEAN)
away, lost = cluster.nodes
queue = cluster.client(timeout=60).queue("rollouts", max_deliveries=1)
queue.put_many([b"poison"] * ITEMS)
delivered: list[str] = []


def fail_a_batch(wait):
    batch = queue.take(ITEMS, wait=wait)
    delivered.extend(batch.keys)
    batch.hand_back(failed=True)


def all_set_aside():
    fail_a_batch(1)
    return queue.stats()["set_aside"] == ITEMS


if not rig.CONTROL:
    away.kill()
fail_a_batch(10)
lost.lose()
for node in cluster.nodes:
    if not node.running:
        node.start(wait=False)
cluster.settle(120)
rig.until(all_set_aside, 180, "setting the items aside")
rig.verdict(len(delivered) != ITEMS, f"{ITEMS} items had {len(delivered)} deliveries")
