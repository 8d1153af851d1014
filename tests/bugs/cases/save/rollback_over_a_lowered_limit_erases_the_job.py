"""A job keeps 40 MiB, and is saved. Its limit is lowered to 20 MiB, which removes nothing. It is
then rolled back. Looks for a load that removes the job, and only then finds that the save does not
fit. --control leaves the limit alone.
"""

# marks: open

import leasehold
from tests.bugs import rig

c, folder = rig.Node(256).client(), rig.folder()
c.create_job("job/", limit=100 * rig.MiB)
values = rig.keep_all(c, [f"job/{n}" for n in range(640)], 64 * rig.KiB)
c.save("job/", folder)
if not rig.CONTROL:
    c.create_job("job/", limit=20 * rig.MiB)
if (before := rig.tally(c, values))["right"] < len(values):
    rig.setup_failed(f"before the load: {before}")
try:
    outcome = c.load(folder, replace=True)
except leasehold.Error as error:
    outcome = repr(error)
after = rig.tally(c, values)
rig.verdict(after["right"] < len(values), f"{dict(after)} after {outcome}")
