"""No fault. A node tells of its progress in evicting only at each quarter of `--stall-timeout`. A
put whose `timeout` is shorter than that evicts a million objects, and ends `Unavailable`.
--control: the client's timeout is 3 s, which is over that quarter, in place of 2 s.
"""

import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

MEMORY, SIZE, TIMEOUT = 384 * MiB, 96, 3 if rig.CONTROL else 2
node = rig.Node(MEMORY // MiB, **rig.FEW_THREADS)
rig.fill(node.client(), map(str, range(MEMORY // SIZE)), bytes(SIZE))
before, began, outcome = node.stats()["objects"], time.monotonic(), "was stored"
try:
    node.client(timeout=TIMEOUT).put("large", bytes(350 * MiB))
except lh.Unavailable as error:
    outcome = f"raised Unavailable ({error})"
took = time.monotonic() - began
if outcome == "was stored" and took < TIMEOUT:
    rig.missed_moment("the evictions were too quick")
rig.verdict(
    outcome != "was stored",
    f"the put {outcome} after {took:.1f} s, and evicted {before - node.stats()['objects']} objects",
)
