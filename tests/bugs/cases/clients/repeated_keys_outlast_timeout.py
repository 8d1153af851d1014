"""A batch that repeats its keys outlasts `timeout` by 0.1 s for each repeat, with no progress at
all.

The node is paused, and the timeout is 1 s. The control has 100 different keys.
"""

import time

import leasehold as lh
from tests.bugs import rig

node = rig.Node(64, segment=None)
c = lh.Client(node.address, timeout=1)
c.put("warm", b"")
node.pause()
began = time.time()
results = c.put_many(
    [(f"step/{i}" if rig.CONTROL else "step", b"%d" % i) for i in range(100)],
    return_exceptions=True,
)
took = time.time() - began
if not all(isinstance(each, lh.Unavailable) for each in results):
    rig.setup_failed("the paused node answered")
rig.verdict(took > 2.5, f"the call took {took:.1f} s, with timeout=1")
