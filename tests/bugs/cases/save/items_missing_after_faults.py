"""Workers move items round three queues, and a node is killed, paused or lost in each of some
saves. Each is loaded on a cluster of another size, which loses a node meanwhile. Looks for an item
or a key that is missing or wrong, and for an item that is loaded twice. --control has no fault.
"""

# marks: cores=3

import collections
import threading
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

RING = ["job/a", "job/b", "job/c"]
ITEMS = {b"%d" % n for n in range(300)}
KEYS = {f"job/key/{n}": (b"%8d" % n) * 4096 for n in range(1000)}
source = rig.Cluster(4, 64, lease_ttl="3s", **rig.LEAN)
target = rig.Cluster(3, 64, lease_ttl="3s", **rig.LEAN)
job, resumed = source.client(timeout=120), target.client(timeout=120)
job.put_many(KEYS, reads=1)
job.queue(RING[0]).put_many([*ITEMS])
stop, logged, folder, wrong = threading.Event(), [], rig.folder(), collections.Counter()


def move(name, to):
    while not stop.wait(0.002):
        if batch := job.queue(name, max_deliveries=1000).take(5, wait=0.05):
            job.queue(to).put_many(batch.values)
            batch.done()


def log():
    """Its puts meet the faults, and so make standbys."""
    while not stop.wait(0.002):
        job.queue("job/log").put(b"%d" % len(logged))
        logged.append(b"%d" % len(logged))


def once_at(fraction, node, fault):
    due = [] if rig.CONTROL else [getattr(node, fault)]
    return lambda done, _: due.pop()() if due and done >= fraction else None


def undo(cluster, node):
    node.resume() if node.running else node.start()
    cluster.settle(120)


def drain(name):
    queue, values = resumed.queue(name, max_deliveries=1000), []

    def is_empty():
        while batch := queue.take(1000):
            values.extend(each for each, won in zip(batch.values, batch.done(), strict=True) if won)
        return queue.stats()["bytes"] == 0

    rig.until(is_empty, 120, "an empty queue")
    return values


with ThreadPoolExecutor(4) as pool:
    workers = [pool.submit(log), *(pool.submit(move, RING[i - 1], RING[i]) for i in range(3))]
    try:
        for i, fault in enumerate(["kill", "pause", "lose"]):
            acknowledged = {*logged}
            job.save("job/", folder, progress=once_at(0, source.nodes[i], fault))
            undo(source, source.nodes[i])
            strike = once_at(0.4999, target.nodes[i], fault)
            rig.say(fault, resumed.load(folder, replace=i > 0, progress=strike))
            undo(target, target.nodes[i])
            in_log = drain("job/log")
            wrong["twice"] += len(in_log) - len({*in_log})
            wrong["missing"] += len(acknowledged - {*in_log})
            wrong["missing"] += len(ITEMS ^ {value for name in RING for value in drain(name)})
            wrong["keys"] += resumed.get_many([*KEYS]) != [*KEYS.values()]
    finally:
        stop.set()
    for worker in workers:
        worker.result()
rig.verdict(wrong.total() > 0, f"of {len(ITEMS) + len(logged)} items: {dict(wrong)}")
