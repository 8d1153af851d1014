"""A KeyboardInterrupt that comes out of a short put_many_under leaves its kept values behind.

The signal arrives during the call, which ends before it looks for one, so its keys reach no one.
A signal may also come just after a call, so a few are allowed. --control makes each call long.
"""

import contextlib
import signal
import time

from tests.bugs import rig

TRIALS, VALUES = 20, [b"x"] * (40_000 if rig.CONTROL else 64)


def interrupt(*_):
    raise KeyboardInterrupt


def main():
    client, keys = rig.Node(256).client(), []
    signal.signal(signal.SIGALRM, interrupt)
    for _ in range(TRIALS):
        with contextlib.suppress(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.01)
            while True:
                keys += client.put_many_under("job/", VALUES, keep=True)
    time.sleep(2)
    left = (client.remove_prefix("job/") - len(keys)) / len(VALUES)
    return left < TRIALS / 2, f"{left:.0f} of {TRIALS} interrupted calls left their values"


rig.run(main)
