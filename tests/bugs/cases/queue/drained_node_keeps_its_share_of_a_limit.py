"""A drained node keeps its share of a queue's limit, so puts are Full well below the limit.

--control drains no node.
"""

import contextlib

import leasehold
from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(3, 128, **rig.FEW_THREADS)
if not rig.CONTROL and cluster.cli("drain", cluster.nodes[0].address).returncode:
    rig.setup_failed("the drain was refused")
client, taken = cluster.client(), []
for number in range(6):
    queue = client.queue(f"q{number}", limit=32 * MiB)
    with contextlib.suppress(leasehold.Full):
        for _ in range(40):
            queue.put(bytes(MiB), wait=0.2)
    taken.append(queue.stats()["bytes"] // MiB)
    queue.clear()
rig.verdict(min(taken) < 32, f"queues with a limit of 32 MiB were Full at {taken} MiB")
