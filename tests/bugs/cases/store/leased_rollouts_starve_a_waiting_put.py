"""A large put that waits is starved by later rollouts, if some are leased until their step ends.

A node of 64 MiB is full of `reads=1` rollouts, of which every other one is leased as it comes. Each
second 128 are consumed, and after each, new ones are put until one is refused. A put of 48 MiB
waits 25 s, though all that was there before it has gone after two. --control leases none ahead.
"""

import itertools
import threading
import time
from collections import deque

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

BATCH, STEP, WAIT = 128, 1.0, 25
node = rig.Node(64, **rig.FEW_THREADS)
job, backlog, numbers = node.client(), deque(), itertools.count()
leased = itertools.cycle([False, not rig.CONTROL])


def sample():
    while True:
        key = f"rollout/{next(numbers)}"
        try:
            job.put(key, bytes(256 * KiB), reads=1)
        except lh.Full:
            return
        backlog.append((key, job.lease(key) if next(leased) else None))


def train():
    while True:
        time.sleep(STEP)
        for _ in range(min(BATCH, len(backlog))):
            key, lease = backlog.popleft()
            with lease or job.lease(key) as lease:
                lease.read()
            sample()


sample()
threading.Thread(target=train, daemon=True).start()
began, before = time.monotonic(), node.stats()["put_bytes"]
try:
    node.client().put("shard", bytes(48 * MiB), keep=True, wait=WAIT)
except lh.Full:
    passed = (node.stats()["put_bytes"] - before) // MiB
    rig.verdict(
        True, f"a put of 48 MiB was Full after {WAIT} s, while later puts took {passed} MiB"
    )
rig.verdict(False, f"the put was stored after {time.monotonic() - began:.1f} s")
