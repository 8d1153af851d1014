"""Once every node answers 0.4 s late, each put to a queue fails, though other puts succeed.

It gives a node 0.2 s, and learns of lateness only from puts that succeed. So it closes its
connection and tries the next node, for its whole timeout, and so does the next put.

The control has the nodes answer at once.
"""

import leasehold
from tests.bugs import rig

from ._late import LateCluster

late = LateCluster(6)
queue = late.client(timeout=25).queue("items")
queue.put(b"item")
late.late[:] = [0 if rig.CONTROL else 0.4] * 6
late.seen.clear()
failure = None
try:
    for _ in range(3):
        queue.put(b"item")
except leasehold.Unavailable as error:
    failure = error
rig.verdict(failure, f"{failure or 'three puts succeeded'}; they sent {dict(late.seen)}")
