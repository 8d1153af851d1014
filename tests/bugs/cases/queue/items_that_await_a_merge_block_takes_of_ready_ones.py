"""A queue has a backlog, two nodes are down for a moment while other keys are put, and the merge is
slow. Looks for a head that picks the items that it cannot serve yet, so that a take goes round
until its timeout, though newer items are ready. --control: the merge is quick.
"""

import contextlib
import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(
    4, 256, lease_ttl="1s", repair_rate=None if rig.CONTROL else "64KiB", **rig.FEW_THREADS
)
down = cluster.nodes[:2]
queue, elsewhere = (cluster.client_on(i).queue("job/rollouts") for i in (0, 3))
for number in range(100):
    cluster.client_on(number % 2).queue("job/rollouts").put_many([b"old"] * 1000)
for node in down:
    node.kill()
time.sleep(1.5)
cluster.c.put_many({f"k{i}": bytes(8192) for i in range(8000)})
for node in down:
    node.start(wait=False)
time.sleep(3)
began = time.monotonic()
while time.monotonic() < began + 3:  # What can be served goes first.
    with contextlib.suppress(leasehold.Unavailable), queue.take(4096) as batch:
        batch.done()
elsewhere.put_many([b"new"] * 4000)
done, longest, failed, began = 0, 0, 0, time.monotonic()
while longest < 1 and (asked := time.monotonic()) < began + 8:
    try:
        with queue.take(1, wait=0.2) as batch:
            longest = max(longest, time.monotonic() - asked)
            done += sum(batch.done())
    except leasehold.Unavailable as error:
        failed += 1
        rig.say(error)
rig.say([[(q["ready"], q["taken"]) for q in each["queues"]] for each in cluster.stats()])
rig.verdict(longest > 1 or failed, f"{done} done, {failed} failed, longest take {longest:.1f} s")
