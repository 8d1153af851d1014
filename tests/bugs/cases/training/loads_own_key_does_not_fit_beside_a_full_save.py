"""A job on a lone node has filled its limit exactly, with values of 1 MiB, and is saved. Looks for
a refusal of that save by an empty job with the same limit. --control loads with `replace`.
"""

import leasehold
from tests.bugs import rig

c, other, folder = rig.Node(128).client(), rig.Node(128).client(), rig.folder()
for each in c, other:
    each.create_job("job/", limit=32 * rig.MiB)
for n in range(50):
    c.put(f"job/replay/{n}", bytes(rig.MiB))
c.save("job/", folder)
try:
    rig.verdict(False, f"it loaded {other.load(folder, replace=rig.CONTROL)}")
except leasehold.Full as error:
    rig.verdict(True, error)
