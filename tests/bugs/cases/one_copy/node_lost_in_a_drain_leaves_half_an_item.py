"""A queue with readers keeps one copy. Its node is lost while it is being drained, so one partition
has reached its new node only in part. That part is kept when the partition is given up. An item is
then neither lost nor whole: a reader gets it without some of its confirmed parts, or gets it again
after its `done`. --control: the node is lost once the drain has ended.
"""

# marks: open

import time
from collections import Counter

from tests.bugs import rig

ITEMS, PARTS = 1200, [f"p{number}" for number in range(16)]

rate = None if rig.CONTROL else "400KiB"  # So that the drain is still under way.
cluster = rig.Cluster(3, 64, repair_rate=rate, lease_ttl="3s", rejoin_wait="3s", **rig.LEAN)
queue = cluster.c.queue("job/rollouts", copies=1, readers=["reward", "train"])
for number in range(ITEMS):
    queue.put_many([b"x"] * len(PARTS), item=f"item{number}", part=PARTS)


def finish(reader, seconds):
    """Gives each item's number of parts."""
    sizes, end = {}, time.monotonic() + seconds
    while time.monotonic() < end and len(sizes) < ITEMS:
        with queue.take(200, reader=reader, wait=0.5) as batch:
            done = batch.done() if (values := batch.values) else []
            sizes |= {n: len(v) for n, v, own in zip(batch.names, values, done, strict=True) if own}
    return sizes


if len(finish("reward", 30)) < ITEMS:
    rig.setup_failed("the first reader did not get every item")
cluster.settle()

node = cluster.nodes[0]
if rig.CONTROL:
    cluster.cli("drain", node.address).check_returncode()
else:
    cluster.c.admin({"op": "drain", "node": node.address})
    time.sleep(4)
node.lose()
cluster.settle()
rig.until(lambda: not cluster.view()["single_partitions_unavailable"], 30, "the end of the wait")

sizes, again = Counter(finish("train", 10).values()), finish("reward", 2)
torn = sum(count for size, count in sizes.items() if size < len(PARTS))
rig.verdict(
    bool(torn or again),
    f"items by their number of parts: {dict(sizes)}; {len(again)} were done twice by one reader",
)
