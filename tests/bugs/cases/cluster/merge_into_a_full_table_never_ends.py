"""Two nodes, one copy. Small plain objects fill their object tables. One node is stopped cleanly
for a few seconds, 20,000 kept keys are put, and it starts again. The merge evicts its whole table,
each victim leaves a tombstone in its slot, and no new key finds one. The node is never ready, and
old and new kept keys stay Unavailable.
--control: the tables are half full. --two: two copies; both nodes stop, and two new ones take the
puts.
"""

import sys
import time

from tests.bugs import rig

COPIES = 2 if "--two" in sys.argv else 1
k = rig.Cluster(2, 16, copies=COPIES, **rig.LEAN)
old = rig.keep_all(k.c, [f"old/{i}" for i in range(3000)], 20)
plain = (130_000 if rig.CONTROL else 300_000) * 2 // COPIES
rig.fill(k.c, (f"p/{i}" for i in range(plain)), bytes(8))
rig.say("objects:", [s["objects"] for s in k.stats()])
stopped = k.nodes[:COPIES]
for node in stopped:
    node.stop()
for node in [k.add(wait=False) for _ in range(2 if COPIES == 2 else 0)]:
    node.await_ready()
time.sleep(2)
new = rig.keep_all(k.client(), [f"new/{i}" for i in range(20_000)], 20)
for node in stopped:
    node.start(wait=False)
healed = k.settles(40)
rig.say("objects:", [s["objects"] for s in k.stats()], k.brief())
counts = rig.tally(k.client(timeout=3), old | new)
rig.verdict(
    not healed or counts["right"] < len(old | new),
    f"whole within 40 s: {bool(healed)}; ready: {[n.is_ready(1) for n in stopped]}; "
    f"kept keys: {dict(counts)}",
)
