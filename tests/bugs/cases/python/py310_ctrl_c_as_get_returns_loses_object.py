"""On Python 3.10, Ctrl-C as a get returns loses the reads=1 object if the function that made the
call has a `try` around it. --control has the `try` one function further out.
"""

import contextlib
import random
import signal
import time

import leasehold
from tests.bugs import rig


def get(c, got, delay):
    signal.setitimer(signal.ITIMER_REAL, delay)
    got[0] = c.get("key")
    while True:
        time.sleep(0.001)


def caught_outside(c, got, delay):
    with contextlib.suppress(KeyboardInterrupt):
        get(c, got, delay)


def caught_here(c, got, delay):
    try:
        signal.setitimer(signal.ITIMER_REAL, delay)
        got[0] = c.get("key")
        while True:
            time.sleep(0.001)
    except KeyboardInterrupt:
        pass


signal.signal(
    signal.SIGALRM, signal.default_int_handler
)  # The handler of Ctrl-C, at a chosen time.
node = rig.Node(256, segment=None)
with leasehold.Client(node.address) as c:
    interrupted = lost = 0
    delay, until = 5e-5, time.monotonic() + 3
    while time.monotonic() < until:
        c.put("key", bytes(27_000), reads=1)
        got = [None]
        (caught_outside if rig.CONTROL else caught_here)(
            c, got, delay * random.uniform(0.9, 1.1) + 1e-6
        )
        if got[0] is None:
            interrupted += 1
            lost += not c.contains("key")
        delay *= 1.02 if got[0] is None else 0.98  # So that it comes about when the call returns.
rig.verdict(lost, f"{lost} of {interrupted} interrupted gets lost their unread reads=1 object")
