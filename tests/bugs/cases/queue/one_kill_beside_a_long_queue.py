"""A node is killed while its pair holds a queue that is many slices long. Its partner goes through
the items bit by bit. Looks for a count that is wrong meanwhile, or an item that is lost or doubled.

With millions of items, one walk under the queue's lock had the partner marked down again and again.
`LongQueue` in src/queue/registry_test.cc counts the work of each slice.
"""

import leasehold
from tests.bugs import rig

ITEMS, RUN = 50_000, 10_000

cluster = rig.Cluster(4, 128, **rig.FEW_THREADS)
writer = cluster.client_on(3, timeout=60).queue("rollouts")
for first in range(0, ITEMS, RUN):
    writer.put_many([b"%d" % n for n in range(first, first + RUN)])
queue = cluster.client(timeout=60).queue("rollouts")
counts, given = set(), []


def is_ready_again():
    try:
        stats = queue.stats()
    except leasehold.Unavailable:
        return False
    counts.add(stats["ready"] + stats["taken"])
    return stats["ready"] == ITEMS


cluster.nodes[3].kill()
rig.until(is_ready_again, 90)
while len(given) < ITEMS:
    if not (batch := queue.take(RUN, wait=60)):
        break
    given += [int(bytes(value)) for value in batch]
    batch.done()
rig.verdict(
    counts != {ITEMS} or sorted(given) != list(range(ITEMS)),
    f"the counts were {sorted(counts)}, and it gave {len(set(given))} items in {len(given)}",
)
