"""Each part is put by two writers, while one node restarts and then another is lost. Looks for an
item that is torn, lost or done twice, and for parts that stay. --control has no fault.
"""

# marks: cores=2

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

PARTS = "abc"
cluster = rig.Cluster(3, 64, lease_ttl="3s", **rig.LEAN)
queue = cluster.client(timeout=120).queue("rollouts", max_deliveries=1000)
stop, done, torn = threading.Event(), [], []


def take():
    with queue.take(64, wait=0.05) as batch:
        for name, value, won in zip(batch.names, batch.values, batch.done(), strict=True):
            done.extend([int(name)] * won)
            torn.extend([name] * (value != {part: f"{name}{part}".encode() for part in PARTS}))


def put(item, part, step):
    queue.put(f"{item}{part}".encode(), item=str(item), part=part, parts=len(PARTS), step=step)


def write():
    for item in itertools.count():
        if stop.wait(0.005):
            return item
        list(pool.map(put, [item] * 6, PARTS * 2, range(6)))


def train():
    while not stop.is_set():
        take()


def await_more():
    wanted = len(done) + 50
    rig.until(lambda: len(done) >= wanted or writer.done() or taker.done(), 120, "50 more items")


with ThreadPoolExecutor(8) as pool:
    writer, taker = pool.submit(write), pool.submit(train)
    try:
        for node, fault in zip(
            cluster.nodes, [] if rig.CONTROL else ["kill", "lose"], strict=False
        ):
            await_more()
            getattr(node, fault)()
            await_more()
            node.start()
            cluster.settle(120)
    finally:
        stop.set()
    items = writer.result()
    taker.result()
rig.until(lambda: take() or queue.stats()["bytes"] == 0, 120, "an empty queue")
rig.verdict(
    torn or sorted(done) != [*range(items)],
    f"{len(done)} dones of {len({*done})} items, of {items} that were put; {len(torn)} were torn",
)
