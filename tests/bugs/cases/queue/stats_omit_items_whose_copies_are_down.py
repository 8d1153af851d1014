"""While both copies of some partitions are down, stats() leaves out their items and raises nothing,
because a stand-in with none of the data counts as their head. A job that waits for an empty queue
ends early. --control: only one node is killed.
"""

import time

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(4, 32, **rig.FEW_THREADS)
queue = cluster.client_on(0, timeout=3).queue("job/rollouts")
for _ in range(200):
    queue.put(b"item")
dead = cluster.nodes[: 1 if rig.CONTROL else 2]
for node in dead:
    node.pause()
for node in dead:
    node.kill()
time.sleep(4)
done = 0
while batch := queue.take(200, wait=1):
    done += sum(batch.done())
try:
    stats = queue.stats()
except lh.Unavailable:
    rig.verdict(False, "stats() raised Unavailable")
counted = stats["ready"] + stats["taken"]
for node in dead:
    node.start(wait=False)
cluster.settle()
left = len(queue.take(200, at_least=200, wait=2))
rig.verdict(
    counted != left, f"{done} of 200 were done, stats() counted {counted}, and {left} were left"
)
