"""Nodes are 80% full: 66% is kept, and 14% is a queue at its `limit`. A trainer takes a batch, and
then puts a new checkpoint and removes the last. One node of four is lost. Repair counts the backlog
as spare room, and fills the others. The trainer waits for room that only its next take frees.
--control: the same backlog is of `keep` objects that the trainer replaces, so repair stops at 90%.
"""

# marks: open, racing, cores=2

import collections
import itertools
import threading
import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 256, rejoin_wait="5s", **rig.LEAN)
client, data, backlog = cluster.c, bytes(256 * rig.KiB), 2048 * 14 // 100
rig.keep_all(client, [f"base/{i}" for i in range(2048 * 66 // 100)], len(data))
queue = client.queue("rollouts", limit=backlog * len(data))
kept, numbers = collections.deque(), itertools.count()


def sample():
    while True:
        try:
            if not rig.CONTROL:
                queue.put(data, wait=5)
            elif len(kept) < backlog:
                client.put(key := f"rollout/{next(numbers)}", data, keep=True, wait=5)
                kept.append(key)
            else:
                time.sleep(0.001)
        except leasehold.Error:
            pass


for _ in range(4):
    threading.Thread(target=sample, daemon=True).start()
time.sleep(2)
cluster.nodes[3].lose()
end = time.monotonic() + 15
for step in itertools.count():
    if rig.CONTROL:
        client.remove_many([kept.popleft() for _ in range(min(16, len(kept)))])
    else:
        queue.take(16, wait=1).done()
    time.sleep(0.1)
    try:
        client.put(f"checkpoint/{step}", bytes(4 * rig.MiB), keep=True, wait=6)
    except leasehold.Full as error:
        rig.verdict(True, f"step {step} had no room in 6 s: {error}; {cluster.brief()}")
    client.remove(f"checkpoint/{step - 1}")
    if time.monotonic() > end:
        rig.verdict(False, f"{step} steps; {cluster.brief()}")
