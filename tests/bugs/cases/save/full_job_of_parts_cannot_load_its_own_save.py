"""Items of two parts fill a job's limit, and the last seal passes it. The job is saved, cleared and
loaded. Looks for a refusal. --control finishes one item before the save.
"""

import contextlib
import itertools

import leasehold
from tests.bugs import rig

c, folder = rig.Node(64, max_objects=5000).client(timeout=3), rig.folder()
c.create_job("job/", limit=rig.MiB)
q = c.queue("job/q")
with contextlib.suppress(leasehold.Full):
    for n in itertools.count():
        q.put_many([bytes(100)] * 2, item=str(n), part=["tokens", "reward"], parts=2)
if rig.CONTROL:
    q.take(wait=1).done()
ready = q.stats()["ready"]
c.save("job/", folder)
c.remove_prefix("job/")
try:
    outcome = c.load(folder, replace=True)
except leasehold.Error as error:
    outcome = repr(error)
rig.verdict(q.stats()["ready"] < ready, f"{q.stats()['ready']} of {ready} items after {outcome}")
