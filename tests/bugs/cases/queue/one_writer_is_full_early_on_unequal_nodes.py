"""No fault. One writer fills a queue on six nodes of unequal memory. It is refused after six full
chains, though others have room, as plain keys then show. --control has equal nodes.
"""

import contextlib

import leasehold
from tests.bugs import rig

ITEM = bytes(rig.MiB // 4)
SIZES = [64] * 6 if rig.CONTROL else [16, 24, 40, 64, 104, 168]
cluster = rig.Cluster(6, 16, each=lambda i: {"memory": f"{SIZES[i]}MiB"}, **rig.LEAN)
client = cluster.client(timeout=60)
queue, items = client.queue("rollouts"), 0
with contextlib.suppress(leasehold.Full):
    while True:
        queue.put(ITEM)
        items += 1
probes = {f"probe/{n}": ITEM for n in range(1000)}
results = client.put_many(probes, keep=True, return_exceptions=True)
more = sum(not isinstance(result, leasehold.Full) for result in results)
share = 2 * items * len(ITEM) / (sum(SIZES) * rig.MiB)
rig.verdict(more > items // 20, f"Full at {share:.0%}, with room for {more} more than its {items}")
