"""A batch is taken and detached while a rebooted machine is away. The other nodes crash, all start
again, and one of them crashes once more. The taker lives and renews throughout. Looks for items
that another taker gets. --control keeps the batch as it is, with no share.
"""

import time

from tests.bugs import rig

COUNT, TTL = 400, 6

cluster = rig.Cluster(4, 32, lease_ttl=f"{TTL}s", **rig.LEAN)
nodes, queue = cluster.nodes, cluster.client(timeout=30).queue("q")
for number in range(COUNT):
    queue.put(b"rollout", item=f"item-{number}")
nodes[0].lose()
held = queue.take(COUNT, at_least=COUNT, wait=40)
if not rig.CONTROL:
    held = held.detach()
for node in nodes[1:]:
    node.kill()
for node in nodes:
    node.start(wait=False)
for node in nodes:
    node.await_ready()
nodes[1].kill()
time.sleep(1)
nodes[1].start()

second = queue.take(COUNT, at_least=COUNT, wait=3 * TTL)
done = sum(each is True for each in held.done(return_exceptions=True))
rig.verdict(bool(second), f"another taker got {len(second)} of {len(held)}; the first did {done}")
