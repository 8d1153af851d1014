"""Whoever reads one node's standard error stops, and the pipe is full. Another node then stops.
The first blocks on logging that, and drops out too. --control: the pipe has room.
"""

import contextlib
import os

from tests.bugs import rig

k = rig.Cluster(4, 32, **rig.LEAN)
blocked = k.nodes[0]
log = os.readlink(f"/proc/{blocked.process.pid}/fd/2")
blocked.stop()
os.unlink(log)
os.mkfifo(log)
pipe = os.open(log, os.O_RDWR | os.O_NONBLOCK)
blocked.start()
k.settle()
expected = rig.keep_all(k.c, [f"k{i}" for i in range(300)], 100)
with contextlib.suppress(BlockingIOError):
    while not rig.CONTROL:
        os.write(pipe, b"\n")
k.nodes[3].stop()
epoch = k.view()["epoch"]
k.nodes[3].start(wait=False)
follows = rig.until(lambda: blocked.stats()["cluster"]["epoch"] > epoch and k.settles(5), 60)
reads = rig.tally(k.c, expected)
blocked.process.terminate()
exits = rig.until(lambda: not blocked.running, 30)
rig.verdict(
    not (follows and exits) or reads["right"] < len(expected),
    f"it stays a member: {bool(follows)}; it can stop: {bool(exits)}; kept keys: {dict(reads)}",
)
