"""A queue's limit is one batch of items of parts, which their names spread unevenly over the nodes.
Looks for a put that is refused below the limit, so that the batch is never whole, or for one that
is admitted far above it. --control has one node.
"""

import leasehold
from tests.bugs import rig

BATCH, SIZE = 40, 10_000
cluster = rig.Cluster(1 if rig.CONTROL else 4, 64, copies=1, **rig.LEAN)
queue = cluster.client(timeout=60).queue("rollouts", limit=BATCH * 2 * SIZE)
stored = 0
try:
    for stored in range(2 * BATCH):
        for part in "ab":
            queue.put(bytes(SIZE), item=str(stored), part=part, parts=2)
except leasehold.Full as error:
    rig.say(error)
taken = len(queue.take(BATCH, at_least=BATCH))
rig.verdict(
    taken < BATCH or stored > BATCH * 1.25, f"{stored} items were put, under a limit of {BATCH}"
)
