"""A node's clock steps back 0.45 s ten times, never twice within a lease, so inside the documented
bound. Long after, an object is put with ttl=3 and the node restarts on its segment. The object
then lives for the sum of all earlier steps.
--large: one step of an hour. --control: no steps.
"""

import sys
import time

import leasehold as lh
from tests.bugs import rig

clock = rig.Clock()
node = rig.Node(32, lease_ttl="1s", clock=clock)
for step in [3600] if "--large" in sys.argv else [0.45] * 10:
    clock.step(0 if rig.CONTROL else -step)
    time.sleep(2.1)
c = lh.Client(node.address)
c.put("lock", b"mine", keep=True, ttl=3)
put_at = time.time()
node.stop()
node.start()
gone = rig.until(lambda: c.get("lock") is None, 20)
lived = time.time() - put_at
rig.verdict(
    lived > 4.2,
    f"an object with ttl=3 was readable for {'' if gone else 'over '}{lived:.1f} s (the skew "
    f"bound is 1 s)",
)
