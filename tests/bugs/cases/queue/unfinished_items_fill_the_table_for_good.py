"""Unfinished items fill a node's object table, and a take's min_step then drops them. Looks for
parts that stay, since no slot is free for their receipts. --control leaves room in the table.
"""

import leasehold
from tests.bugs import rig

node = rig.Node(64, max_objects=4096)
queue = node.client().queue("rollouts")
refused = 0
for item in range(200 if rig.CONTROL else 100_000):
    try:
        queue.put_many([b"a", b"b"], item=str(item), part=["a", "b"], parts=3, step=1)
    except leasehold.Full:
        if (refused := refused + 1) == 1000:
            break
if not refused and not rig.CONTROL:
    rig.setup_failed("the table did not fill")
emptied = rig.until(lambda: queue.take(min_step=2) or queue.stats()["bytes"] == 0, 30)
rig.verdict(not emptied, queue.stats())
