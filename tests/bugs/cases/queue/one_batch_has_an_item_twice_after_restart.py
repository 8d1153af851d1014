"""A take that waits for `at_least` through a restart is given the items that it holds again, and
returns each twice.

One node with a segment. The queue has 4 items. take(8, at_least=8, wait=6) waits, and the node
is restarted cleanly.
--control: no restart.
"""

import threading

import leasehold as lh
from tests.bugs import rig

node = rig.Node(64, threads=2)
queue = lh.Client(node.address).queue("job/rollouts")
queue.put_many([b"rollout %d" % i for i in range(4)])
if not rig.CONTROL:
    threading.Timer(1, lambda: (node.stop(), node.start())).start()
batch = queue.take(8, at_least=8, wait=6)
rig.verdict(
    len(set(batch.keys)) != len(batch),
    f"one batch has {len(batch)} items, {len(set(batch.keys))} of them distinct",
)
