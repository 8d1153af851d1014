"""Kept objects take 30% of four nodes, and writers that wait fill the rest with rollouts. One node
is lost. The others have room for its copies, but the writers take all that the reader frees, so a
third of the partitions stay on one node for as long as the job runs.
--control: the writers stop when the node is lost.
"""

# marks: cores=2

import contextlib
import itertools
import queue
import threading
import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 32, rejoin_wait="0s", lease_ttl="2s", **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(int(4 * 32 * 256 / 2 * 0.3))], 4096)
written, numbers = queue.SimpleQueue(), itertools.count()
stop = threading.Event()


def write(client):
    while not stop.is_set():
        with contextlib.suppress(leasehold.Error):
            client.put(key := f"r{next(numbers)}", bytes(32 * rig.KiB), reads=1, wait=5)
            written.put(key)


def read(client):
    while True:
        time.sleep(0.001)
        with contextlib.suppress(leasehold.Error):
            client.get(written.get())


for _ in range(16):
    threading.Thread(target=write, args=(cluster.client(),), daemon=True).start()
rig.until(lambda: sum(each["room_waiters"] for each in cluster.stats()) >= 8, 30, "full nodes")
if rig.CONTROL:
    stop.set()
cluster.nodes[0].lose()
cluster.until(lambda view: view["partitions_no_room"])
threading.Thread(target=read, args=(cluster.client(),), daemon=True).start()
is_whole = cluster.until(lambda view: not view["copies_missing"], 40)
counts = rig.tally(cluster.c, stored)
rig.verdict(not is_whole or counts["right"] < len(stored), f"{dict(counts)}: {cluster.brief()}")
