"""Items are set aside. Both of their copies crash and return, so the items are withheld for a lease
TTL. Within that time both machines are replaced in turn, and the items become ready.
--control replaces neither.
"""

from tests.bugs import rig

ITEMS = 60
cluster = rig.Cluster(4, 32, lease_ttl="20s", **rig.LEAN)
queue = cluster.client_on(0, timeout=30).queue("rollouts", max_deliveries=1)
for _ in range(ITEMS):
    queue.put(b"poison")
queue.take(ITEMS, at_least=ITEMS, wait=10).hand_back()
rig.until(lambda: queue.stats()["set_aside"] == ITEMS, 10, "setting the items aside")
both, key = cluster.nodes[:2], f"key/{cluster.tags()(0, 1)}"
for node in both:
    node.kill()
rig.until(lambda: cluster.c.put(key, b""), 30, "a put on other nodes")
for node in both:
    node.start(wait=False)
cluster.settle()
for node in () if rig.CONTROL else both:
    node.lose()
    node.start()
    cluster.settle()


def released():
    stats = queue.stats()
    return stats["ready"] + stats["set_aside"] == ITEMS and stats


ready = rig.until(released, 60, "the end of the withholding")["ready"]
rig.verdict(ready, f"{ready} of {ITEMS} items that were set aside became ready")
