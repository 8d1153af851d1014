"""One node of three is at its --max-connections, so a taker cannot fetch from it. Its items are
handed back unread, stay the oldest, and are given to that taker again. Takes end in
Unavailable, though the other nodes have items that it can read. --control: the node has room.
"""

import time

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(3, 64, each=lambda i: {} if i else {"max_connections": 40}, threads=2)
writers = [cluster.client_on(number).queue("job/rollouts") for number in range(3)]
for writer, count, pause in zip(writers, (8, 50, 50), (4, 0, 0), strict=True):
    writer.put_many([bytes(10_000)] * count)
    time.sleep(pause)
taker = cluster.client_on(1, transport="tcp", timeout=2).queue("job/rollouts")
taker.stats()
others = []
while not rig.CONTROL and len(others) < 60:
    others.append(cluster.nodes[0].client(transport="tcp", timeout=0.3))
    try:
        others[-1].queue("other").stats()
    except lh.Unavailable:
        break
began, done, errors = time.monotonic(), 0, []
while time.monotonic() - began < 10 and done < 100:
    try:
        with taker.take(8, wait=0.2) as batch:
            done += sum(batch.done())
        time.sleep(0.5)  # The step.
    except lh.Unavailable as error:
        errors.append(error)
rig.say(*errors[-1:])
rig.verdict(
    errors, f"{len(errors)} takes failed, and {done} items were done, with 100 on healthy nodes"
)
