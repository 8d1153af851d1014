"""A queue is at its limit. Writers wait 5 s for room, and a trainer frees 64 MiB after half a
second. With 60 nodes most of the writers still end in Full. --control does the same with 7
nodes.
"""

# marks: cores=2

import threading
import time

import leasehold as lh
from tests.bugs import rig

count, WRITERS = 7 if rig.CONTROL else 60, 20
cluster = rig.Cluster(count, 64, segment=None, **rig.LEAN)
nodes = cluster.nodes


def client():
    return cluster.client(transport="tcp")


limit, item = count * 16 << 20, bytes(1 << 20)
q = client().queue("rollouts", limit=limit)
try:
    while True:
        q.put(item)
except lh.Full:
    pass
rig.say("at its limit:", q.stats()["bytes"] >> 20, "of", limit >> 20, "MiB")
refused = []


def write():
    try:
        client().queue("rollouts", limit=limit).put(item, wait=5.0)
    except lh.Full as error:
        refused.append(error)


threads = [threading.Thread(target=write) for _ in range(WRITERS)]
[t.start() for t in threads]
time.sleep(0.5)
with q.take(64, wait=2, at_least=64) as batch:
    rig.say("a trainer has finished", sum(batch.done()), "items")
[t.join() for t in threads]
free = limit - q.stats()["bytes"] >> 20
rig.say(refused[:1])
q.put(item)
rig.say("a put that does not wait is stored at once")
rig.verdict(
    refused,
    f"{len(refused)} of {WRITERS} waiting puts of 1 MiB ended in Full, "
    f"with {free} MiB of the limit free for 4.5 s",
)
