"""`get_many(wait=)` reports a miss for a key that was there for 0.6 s of the wait.

One key appears at 0.1 s with ttl=0.6, and the other at 1.5 s. The batch looks again only when
all its watches have ended, a second later. In the control the first key is waited for alone.
"""

import threading

import leasehold as lh
from tests.bugs import rig

node = rig.Node(64, segment=None)
c = lh.Client(node.address)
missed = 0
for run in range(5):
    brief, late = f"brief/{run}", f"late/{run}"
    timers = [
        threading.Timer(0.1, lambda: c.put(brief, b"1", ttl=0.6)),
        threading.Timer(1.5, lambda: c.put(late, b"1")),
    ]
    for timer in timers:
        timer.start()
    missed += c.get_many([brief] if rig.CONTROL else [brief, late], wait=2)[0] is None
    for timer in timers:
        timer.join()
rig.verdict(missed, f"{missed} of 5 waits missed a key that had appeared")
