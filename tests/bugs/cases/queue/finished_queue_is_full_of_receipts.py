"""Tiny items fill a node's table, the node restarts, and all are done. Each leaves a receipt in its
slot, so the empty queue takes few new items. --control: no restart.
"""

import contextlib

import leasehold as lh
from tests.bugs import rig

node = rig.Node(64, threads=2, max_objects=8192)
queue = node.client().queue("job/rollouts")


def fill():
    with contextlib.suppress(lh.Full):
        while True:
            queue.put_many([b"item"] * 16)
    return queue.stats()["ready"]


first = fill()
if not rig.CONTROL:
    node.kill()
    node.start()
left = first
while left > 0:
    if not (batch := queue.take(512, wait=30)):
        rig.setup_failed(f"{left} items were not delivered")
    left -= sum(batch.done())
second = fill()
rig.verdict(second < first / 2, f"a queue that held {first} items took {second} once it was empty")
