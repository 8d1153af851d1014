"""A take with no wait closes and dials its connection to every node that answers 0.25 s late.

If the map is changing too, it asks every node again and again, for its whole timeout. Three nodes
of twelve hold one client's requests for 0.4 s, and the queue is empty. The case counts the dials
and the other requests of its takes.

The control leaves the lateness out. The map still changes.
"""

import contextlib
import itertools
import threading
import time

import leasehold
from tests.bugs import rig

from ._late import LateCluster

NODES, TAKES = 12, 8
late = LateCluster(NODES)
queue = late.client().queue("items")


def change_the_map():
    for number in itertools.count():
        with contextlib.suppress(leasehold.Unavailable):
            late.cluster.c.create_job("another/", rig.MiB + number)
        time.sleep(0.15)


def is_too_much():
    """Background threads may dial too, and a take may sweep three times."""
    return late.seen["dials"] > NODES or late.seen["requests"] > 2 * TAKES * 4 * NODES


def take_some():
    for _ in range(TAKES):
        with contextlib.suppress(leasehold.Unavailable):
            queue.take(8)
        if is_too_much():
            return
        time.sleep(0.3)


queue.stats()
late.seen.clear()
if not rig.CONTROL:
    late.late[-3:] = [0.4] * 3
take_some()
threading.Thread(target=change_the_map, daemon=True).start()
take_some()
rig.verdict(is_too_much(), f"{2 * TAKES} takes or fewer sent {dict(late.seen)}")
