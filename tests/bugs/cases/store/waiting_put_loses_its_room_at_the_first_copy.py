"""No fault. A put that must wait at both of its copies gives up the room that it has won, again and
again, and ends `Full` long after both could have served it.

Each copy is full of a backlog of `reads=1` objects, which is consumed at 3 MiB/s and refilled.
A put of 16 MiB needs 5.5 s at each copy, and waits for 30 s.
--control: only one copy has a backlog.
"""

# marks: cores=2

import collections
import contextlib
import itertools
import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

ITEM, WAIT = bytes(256 * KiB), 30
cluster = rig.Cluster(4, 64, **rig.FEW_THREADS)
pair = cluster.tags()
first, second, *others = cluster.members()


def start_flow(tag):
    backlog, keys = collections.deque(), (f"{tag}{i}" for i in itertools.count())

    def produce(client, wait):
        for key in keys:
            client.put(key, ITEM, reads=1, wait=wait)
            backlog.append(key)

    def consume(client):
        while client.get(backlog.popleft()):
            time.sleep(1 / 12)

    with contextlib.suppress(lh.Full):
        produce(cluster.c, 0)
    threading.Thread(target=produce, args=(cluster.client(), 100), daemon=True).start()
    threading.Thread(target=consume, args=(cluster.client(),), daemon=True).start()


start_flow(pair(first, others[0]))
if not rig.CONTROL:
    start_flow(pair(second, others[1]))
time.sleep(1)
began, outcome = time.monotonic(), "was stored"
try:
    cluster.c.put(f"{pair(first, second)}large", bytes(16 * MiB), reads=1, wait=WAIT)
except lh.Full:
    outcome = "ended Full"
took = time.monotonic() - began
rig.verdict(
    outcome != "was stored",
    f"the put {outcome} after {took:.1f} s; each copy's readers freed its size every 5.5 s",
)
