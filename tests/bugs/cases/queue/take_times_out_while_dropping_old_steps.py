"""A take that is busy dropping items below min_step raises Unavailable ("no answer") at its
timeout.

One node, no fault, timeout=0.5. 1,000,000 items of step 1 lie before one of step 2.
--control: 1,000 items of step 1.
"""

import leasehold as lh
from tests.bugs import rig

node = rig.Node(256, threads=2)
queue = lh.Client(node.address).queue("job/prompts")
for _ in range(1 if rig.CONTROL else 1000):
    queue.put_many([b"x"] * 1000, step=1)
queue.put(b"new", step=2)
try:
    outcome = lh.Client(node.address, timeout=0.5).queue("job/prompts").take(min_step=2).values
except lh.Unavailable as error:
    outcome = error
rig.verdict(
    outcome != [b"new"], f"the take gave {outcome!r}, having dropped {queue.stats()['dropped']}"
)
