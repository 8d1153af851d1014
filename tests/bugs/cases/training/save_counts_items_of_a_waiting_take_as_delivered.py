"""A job is saved as its trainer waits for a whole batch. That take ends empty, so no caller has had
an item. After a load, the trainer fails once on each. Looks for an item that is called redelivered
at first, or is set aside, with `max_deliveries=2`. --control saves after the take.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

COUNT = 5
c, other, folder = rig.Node(64).client(), rig.Node(64).client(), rig.folder()
queue, resumed = (each.queue("job/groups", max_deliveries=2) for each in (c, other))
queue.put_many([b"x"] * COUNT)
taking = ThreadPoolExecutor().submit(queue.take, 8, at_least=8, wait=2, group=lambda own: [own])
time.sleep(3 if rig.CONTROL else 1)
c.save("job/", folder)
if taking.result():
    rig.setup_failed("the take gave items")
other.load(folder)
batches = [resumed.take(wait=1) for _ in range(COUNT)]
again = sum(sum(batch.redelivered) for batch in batches)
for batch in batches:
    batch.hand_back(failed=True)
aside = resumed.stats()["set_aside"]
rig.verdict(
    again or aside, f"of {COUNT} items, {again} said redelivered; one failure set {aside} aside"
)
