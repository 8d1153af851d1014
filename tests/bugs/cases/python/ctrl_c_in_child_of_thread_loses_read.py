"""In a process that was forked from a thread other than the main one (as multiprocessing.Pool does
for each worker that it replaces), a signal handler that raises as a get returns loses the
reads=1 object.
--control forks from the main thread.
"""

import multiprocessing
import random
import signal
import time
import warnings

import leasehold
from tests.bugs import rig

warnings.simplefilter("ignore", DeprecationWarning)
KEYS = [f"key/{i}" for i in range(64)]


def get(client, got, delay):
    signal.setitimer(signal.ITIMER_REAL, delay)
    got[0] = client.get_many(KEYS)
    while True:
        time.sleep(0.001)
        signal.pthread_sigmask(
            signal.SIG_BLOCK, []
        )  # Runs handlers, which 3.13 does not do by itself here.


def consume(address):
    """Gives how many gets were interrupted, and how many of those had used up the objects."""
    signal.signal(
        signal.SIGALRM, signal.default_int_handler
    )  # The handler of Ctrl-C, at a chosen time.
    client = leasehold.Client(address)
    interrupted = lost = 0
    delay, until = 2e-4, time.monotonic() + 3
    while time.monotonic() < until:
        client.put_many(dict.fromkeys(KEYS, b"x"), reads=1)
        got = [None]
        try:
            get(client, got, delay * random.uniform(0.9, 1.1) + 1e-6)
        except KeyboardInterrupt:
            if got[0] is None:
                interrupted += 1
                lost += not all(client.contains_many(KEYS))
        delay *= 1.02 if got[0] is None else 0.98  # So that it comes about when the call returns.
    return interrupted, lost


node = rig.Node(256, segment=None)
pool = multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1)
if not rig.CONTROL:
    pool.apply(int)  # The pool's own thread forks the next worker.
interrupted, lost = pool.apply_async(consume, [node.address]).get(30)
pool.close()
pool.join()
rig.verdict(lost, f"{lost} of {interrupted} interrupted get_many calls lost their unread objects")
