"""A sampler has reserved the only place of a queue, and its client renews that throughout. The node
pauses for longer than a lease lasts. When it wakes, a second sampler gets the place, and the first
one's put is Full. The control's pauses are shorter than a lease.
"""

# marks: open

import time

import leasehold
from tests.bugs import rig

TRIALS = 12

node = rig.Node(32, lease_ttl="2s", **rig.FEW_THREADS)
ends = []
for trial in range(TRIALS):
    first, second = (node.client().queue(f"q{trial}", max_items=1) for _ in range(2))
    first.reserve("mine")
    node.pause()
    time.sleep(0.8 if rig.CONTROL else 4)
    node.resume()
    time.sleep(1)
    try:
        second.reserve("another")
    except leasehold.Full:
        continue
    try:
        first.put(b"episode", item="mine")
        ends.append("stored")
    except leasehold.Full:
        ends.append("Full")
rig.verdict(bool(ends), f"{len(ends)} of {TRIALS} places went to another; their puts gave {ends}")
