"""A signal that lands on another thread as a get returns leaves the read uncounted, so a reads=1
object is delivered twice.

No fault. The program has a handler that does nothing, and a sampling profiler's timer
(setitimer, ITIMER_PROF, 1 ms), whose signal goes to whichever thread is running: here, also two
that hash. The main thread puts with reads=1, gets, and gets again.
--control blocks the signal in the other threads, so that it lands on the main one.
"""

import hashlib
import signal
import threading
import time

import leasehold
from tests.bugs import rig


def work():
    if rig.CONTROL:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGPROF])
    data = bytes(256 * rig.MiB)
    while True:
        hashlib.sha256(data)


def main():
    c, signals, twice, reads = leasehold.Client(rig.Node(256, segment=None).address), [], 0, 0
    signal.signal(signal.SIGPROF, lambda *_: signals.append(0))
    for _ in range(2):
        threading.Thread(target=work, daemon=True).start()
    time.sleep(0.5)
    signal.setitimer(signal.ITIMER_PROF, 0.001, 0.001)
    end = time.time() + 20
    while time.time() < end:
        key, reads = f"rollout/{reads}", reads + 1
        c.put(key, b"tokens", reads=1)
        assert c.get(key) == b"tokens"
        twice += c.get(key) is not None
    signal.setitimer(signal.ITIMER_PROF, 0)
    return (
        twice == 0,
        f"{twice} of {reads} consumed objects were delivered again, with {len(signals)} signals",
    )


rig.run(main)
