"""Ctrl-C as `lease.read()` returns, inside `with c.lease(key) as lease:`, drops the value and still
counts the read: the lease's __exit__ releases before the pending call that would have forgotten
the read.
--control makes the same reads with `c.get`.
"""

import random
import signal
import time

import leasehold
from tests.bugs import rig

VALUE = bytes(27_000)
buffer = bytearray(len(VALUE))


def read(c, got):
    with c.lease("key") as lease:
        got[0] = lease.read()


def read_into(c, got):
    with c.lease("key") as lease:
        got[0] = lease.read_into(buffer)


def view(c, got):
    with c.lease("key") as lease:
        got[0] = lease.view()


def get(c, got):
    got[0] = c.get("key")


signal.signal(
    signal.SIGALRM, signal.default_int_handler
)  # The handler of Ctrl-C, at a chosen time.
total_interrupted = total_lost = 0
node = rig.Node(256, segment=None)
with leasehold.Client(node.address) as c:
    for way in [get] if rig.CONTROL else [read, read_into, view]:
        interrupted = lost = 0
        delay, until = 5e-5, time.monotonic() + 2
        while time.monotonic() < until:
            c.put("key", VALUE, reads=1)
            got = [None]
            try:
                signal.setitimer(signal.ITIMER_REAL, delay * random.uniform(0.9, 1.1) + 1e-6)
                way(c, got)
                while True:
                    time.sleep(0.001)
            except KeyboardInterrupt:
                pass
            if got[0] is None:
                interrupted += 1
                lost += not c.contains("key")
            delay *= (
                1.02 if got[0] is None else 0.98
            )  # So that it comes about when the call returns.
        print(f"{way.__name__}: {lost} of {interrupted}")
        total_interrupted += interrupted
        total_lost += lost
rig.verdict(
    total_lost,
    f"{total_lost} of {total_interrupted} interrupted reads lost their unread reads=1 object",
)
