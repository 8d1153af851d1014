"""A node's clock steps back 0.45 s and is later put right, again and again. It is never more than
0.45 s off (half the skew bound is 0.5 s), and never steps twice within a lease. A kept object
with ttl=40 is removed seconds early.
--quick: steps of 0.2 s, four a second, with the clock never more than 0.2 s off; a live lease is
then freed under its reader.
--control: no steps.
"""

import sys
import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

QUICK = "--quick" in sys.argv
STEP, GAP = (0.2, 0.25) if QUICK else (0.45, 2.1)
clock = rig.Clock()
node = rig.Node(32, lease_ttl=None if QUICK else "1s", clock=clock)
c = lh.Client(node.address)


def wobble():
    while not rig.CONTROL:
        for sign in -1, 1:
            clock.step(sign * STEP)
            time.sleep(GAP)


threading.Thread(target=wobble, daemon=True).start()
if QUICK:
    c.put("shard", b"\x11" * MiB)
    lease = c.lease("shard")
    c.remove("shard")
    try:
        while lease.remaining > 0.5:
            lease.read_into(bytearray(16))
            time.sleep(0.1)
    except lh.LeaseInvalid as error:
        rig.verdict(True, f"a 30 s lease was freed with {lease.remaining:.1f} s left: {error}")
    rig.verdict(False, "the lease lasted")
began = time.time()
c.put("kept", b"x", keep=True, ttl=40)
rig.until(lambda: not c.contains("kept"), 45, "the ttl's end")
lived = time.time() - began
rig.verdict(
    lived < 39, f"a kept object with ttl=40 was removed after {lived:.1f} s (the skew bound is 1 s)"
)
