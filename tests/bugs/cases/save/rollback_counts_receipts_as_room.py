"""A job with a backlog is saved. Its node restarts, and the backlog is worked off, which leaves
receipts. The job is rolled back. Looks for a load that removes it and then is Full. --control has
no restart.
"""

import time

import leasehold
from tests.bugs import rig

node, folder = rig.Node(64), rig.folder()
c = node.client(timeout=3)
c.create_job("job/", limit=1400 * rig.KiB)
q = c.queue("job/q")
for _ in range(45):
    q.put_many([b"item"] * 200)
c.save("job/", folder)
if not rig.CONTROL:
    node.stop()
    node.start()
while batch := q.take(500, wait=2):
    batch.done()
values = rig.keep_all(c, [f"job/{n}" for n in range(500)], 100)
time.sleep(1)
try:
    outcome = c.load(folder, replace=True)
except leasehold.Error as error:
    after = rig.tally(c, values)
    rig.verdict(
        after["right"] < 500, f"{dict(after)}, {q.stats()['ready']} of 9000 items: {error!r}"
    )
rig.verdict(q.stats()["ready"] != 9000, f"{q.stats()['ready']} items after {outcome}")
