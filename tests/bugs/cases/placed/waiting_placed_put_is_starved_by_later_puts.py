"""A put_under that waits for room loses its place in line after 0.5, 1.5, 3.5 and 7.5 s.

Samplers keep three nodes full of rollouts of 1 MiB, and a trainer frees about eight a second. A
value of 16 MiB waits for 11 s. Each time it leaves the line, the rollouts that came after it take
the room that it had gathered, so it ends as Full. In the control it has a name, and is stored in
about 6 s.
"""

# marks: open

import collections
import contextlib
import threading
import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(3, 32, **rig.LEAN)
writer, tag = cluster.client_on(0), cluster.tags()(0, 1)
backlog, stored = collections.deque(), []


def sample(client):
    while True:
        with contextlib.suppress(leasehold.Full):
            backlog.append(client.put_under("rollouts/", bytes(rig.MiB), reads=1, wait=2))
            stored.append(time.monotonic())


def train(client):
    while True:
        time.sleep(0.125)
        if backlog:
            client.get(backlog.popleft())


for work in sample, sample, train:
    threading.Thread(target=work, args=(cluster.client_on(0),), daemon=True).start()
rig.until(lambda: len(backlog) >= 44, 20, "a full cluster")
time.sleep(1)

began, outcome = time.monotonic(), "stored"
try:
    if rig.CONTROL:
        writer.put(f"shard/{tag}", bytes(16 * rig.MiB), keep=True, wait=11)
    else:
        writer.put_under("shard/", bytes(16 * rig.MiB), keep=True, wait=11)
except leasehold.Full:
    outcome = "Full"
took, later = time.monotonic() - began, sum(when > began for when in stored)
rig.verdict(
    outcome == "Full" and later >= 32,
    f"16 MiB was {outcome} after {took:.1f} s, while {later} MiB of later puts were stored",
)
