"""A signal handler that uses the client and then raises, as tensors.get returns, loses the unread
reads=1 object.

No fault. The handler is the usual one for preemption: it puts a note, and raises. Signals come
at random moments in a loop of tensors.get. A get that was interrupted must leave its object for
the next reader.
--control has the handler raise without the put. --plain uses Client.get, with the put.
"""

import random
import signal
import sys
import time

import numpy as np

import leasehold
from leasehold import tensors
from tests.bugs import rig


class Preempted(BaseException):
    pass


def main():
    c, interrupted, lost = leasehold.Client(rig.Node(256, segment=None).address), 0, 0

    def handler(*_):
        if not rig.CONTROL:
            c.put("status", b"preempted")
        raise Preempted

    signal.signal(signal.SIGALRM, handler)
    get = leasehold.Client.get if "--plain" in sys.argv else tensors.get
    parts, end = tensors.encode_parts({"tokens": np.zeros(27000, np.uint8)}), time.time() + 10
    while time.time() < end:
        c.put("rollout", parts, reads=1)
        rollout = None
        try:
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, 1e-4))
            rollout = get(c, "rollout")
            while True:
                time.sleep(0.0001)
        except Preempted:
            pass
        if rollout is None:
            interrupted += 1
            lost += not c.contains("rollout")
    if not interrupted:
        raise RuntimeError("no get was interrupted")
    return lost == 0, f"{lost} of {interrupted} interrupted gets lost their object"


rig.run(main)
