"""A job's queue has `max_deliveries=100`, and its items have been handed back 12 times. An operator
looks at one with `leasehold queue take --peek`, which has no such option. It says that none is
ready, and has set every item aside, so the job gets none. --control does not look.
"""

# marks: open

import subprocess

from tests.bugs import rig

ITEMS = 50

node = rig.Node(16, **rig.LEAN)
queue = node.client().queue("q", max_deliveries=100)
queue.put_many([b"%d" % number for number in range(ITEMS)])
for _ in range(12):
    with queue.take(ITEMS, at_least=ITEMS, wait=5) as batch:
        assert len(batch.values) == ITEMS
rig.until(lambda: queue.stats()["ready"] == ITEMS, 5, "the items' return")
if not rig.CONTROL:
    peek = [rig.BINARY, "queue", "take", "q", "--peek", "-a", node.address]
    rig.say(subprocess.run(peek, capture_output=True, check=False))
got = len(queue.take(ITEMS, at_least=ITEMS, wait=3).values)
rig.verdict(got < ITEMS, f"the job got {got} of {ITEMS}; {queue.stats()['set_aside']} set aside")
