"""A queue's put tries one place after another while it waits, and each counts in `puts_refused`,
though it is then stored. It waits at the queue's limit, and then for memory, with a small item and
with one that reserves room. Only a put that ends in `Full` may count. --control makes room first.
"""

import contextlib
import threading

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

client = rig.Cluster(3, 16, **rig.LEAN).client()


def refused():
    return sum(node["puts_refused"] for node in client.stats())


for name, limit, size in (
    ("limited", 64 * KiB, 16 * KiB),
    ("small", None, MiB),
    ("large", None, 5 * MiB),
):
    queue, before = client.queue(name, limit=limit), refused()
    with contextlib.suppress(lh.Full):
        for _ in range(100):
            queue.put(bytes(size))
    if (counted := refused() - before) not in (1, 2):  # A large one asks both copies.
        rig.verdict(True, f"{name}: one put was refused, and puts_refused rose by {counted}")
    before += counted
    # It has to outlast the put's first wait in one place, which is 0.5 s.
    taker = threading.Timer(1.2, lambda queue=queue: queue.take(1, wait=5).done())
    taker.start()
    if rig.CONTROL:
        taker.join()
    queue.put(bytes(size), wait=60)
    taker.join()
    if (counted := refused() - before) != 0:
        rig.verdict(True, f"{name}: the put was stored, and puts_refused rose by {counted}")
    queue.clear()
rig.verdict(False, "only the refused puts counted")
