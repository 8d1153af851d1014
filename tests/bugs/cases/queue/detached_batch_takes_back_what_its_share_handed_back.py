"""A batch of 200 items is detached, and its share hands them all back. Before the taker's next
renewal, two of four nodes are killed, and they soon return. Looks for items that are taken four
lease TTLs later, though nobody has them. --control lets the taker renew once before the kills.
"""

# marks: open

import pickle
import time

from tests.bugs import rig

COUNT, TTL = 200, 6

cluster = rig.Cluster(4, 64, lease_ttl=f"{TTL}s", **rig.FEW_THREADS)
taker = cluster.client()
queue, watched = taker.queue("q"), cluster.c.queue("q")
queue.put_many([b"rollout"] * COUNT, item=[f"item-{number}" for number in range(COUNT)])
share = pickle.loads(pickle.dumps(queue.take(COUNT, at_least=COUNT, wait=5).detach()))
share.hand_back()
rig.until(lambda: watched.stats()["ready"] == COUNT, 1, "the return of the items")
time.sleep(TTL / 2 if rig.CONTROL else 0)

for node in cluster.nodes[:2]:
    node.kill()
time.sleep(2.5)
for node in cluster.nodes[:2]:
    node.start(wait=False)
cluster.settle()
rig.until(lambda: watched.stats()["taken"] == 0, 4 * TTL)
stuck = watched.stats()["taken"]
taker.close()
rig.until(lambda: watched.stats()["taken"] == 0, 2 * TTL)
after = watched.stats()["taken"]
rig.verdict(stuck > 0, f"{stuck} of {COUNT} items stay taken, and {after} once the taker closes")
