"""A node is full of kept objects, and another program's put waits for room, as back-pressure has
it. A job is rolled back to a save of its present size. Looks for a load that removes the job and
then is Full. --control has no other writer.
"""

import itertools
import threading
import time

import leasehold
from tests.bugs import rig

node, folder = rig.Node(64), rig.folder()
c = node.client(timeout=3)
c.create_job("job/", limit=40 * rig.MiB)
values = rig.keep_all(c, [f"job/{n}" for n in range(512)], 64 * rig.KiB)
c.save("job/", folder)


def sampler():
    other = node.client()
    for n in itertools.count():
        other.put(f"other/{n}", bytes(rig.MiB), keep=True, wait=100)


if not rig.CONTROL:
    threading.Thread(target=sampler, daemon=True).start()
time.sleep(1)
try:
    outcome = c.load(folder, replace=True)
except leasehold.Error as error:
    outcome = repr(error)
after = rig.tally(c, values)
rig.verdict(after["right"] < len(values), f"{dict(after)} after {outcome}")
