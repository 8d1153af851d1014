"""A client's first take waits anew once it has connected, and so fails on a node that is well.

A trainer starts 3 s before its node, with a timeout of 2 s, and takes from an empty queue with a
wait of 6 s. The node is up for the last 3 s of that wait, so the take should give an empty batch.
It asks the node to hold it for 6 s more, and raises Unavailable at 8 s. --control starts the node
first.
"""

# marks: open

import threading
import time

import leasehold
from tests.bugs import rig

TIMEOUT, WAIT, LATE = 2, 6, 3


def main():
    node = rig.Node(64, **rig.LEAN)
    if not rig.CONTROL:
        node.stop()
        threading.Timer(LATE, node.start).start()
    queue, began = node.client(timeout=TIMEOUT).queue("rollouts"), time.monotonic()
    try:
        outcome = f"{len(queue.take(1, wait=WAIT))} items"
    except leasehold.Unavailable as error:
        outcome = repr(error)
    took = time.monotonic() - began
    return outcome == "0 items" and took < WAIT + 1.5, f"{outcome} after {took:.1f} s"


rig.run(main)
