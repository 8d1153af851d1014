"""Items of parts are put, taken and done, one at a time. Looks for a put that is Full though the
queue is empty, since their names keep their slots. --control puts items without names.
"""

# marks: open, cores=2

import leasehold
from tests.bugs import rig

node = rig.Node(64, max_objects=8192, **rig.LEAN)
queue, done = node.client().queue("job/rollouts"), 0
while done < 50_000:
    names = {} if rig.CONTROL else {"item": f"item-{done}", "part": "only", "parts": 1}
    try:
        queue.put(b"value", **names)
    except leasehold.Full as error:
        rig.verdict(True, f"after {done} items, all done: {error}")
    with queue.take(1, wait=30) as batch:
        done += sum(batch.done())
rig.verdict(False, f"{done} items were done")
