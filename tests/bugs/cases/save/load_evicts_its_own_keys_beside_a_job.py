"""A node has a job of plain objects, within its limit. A save of plain keys is loaded beside it,
and fits only if that job's objects go. Looks for a load that succeeds with keys missing. --control
has the same objects, in no job.
"""

# marks: open

import leasehold
from tests.bugs import rig

source, target, folder = rig.Node(256).client(), rig.Node(256).client(), rig.folder()
values = {key: rig.padded(key, 256 * rig.KiB) for key in (f"mine/{n}" for n in range(600))}
source.put_many(values)
source.save("mine/", folder)
if not rig.CONTROL:
    target.create_job("other/", limit=200 * rig.MiB)
rig.fill(target, (f"other/{n}" for n in range(720)), bytes(256 * rig.KiB))
try:
    loaded = target.load(folder)
except leasehold.Full as error:
    rig.verdict(any(target.contains_many([*values])), f"refused: {error}")
after = rig.tally(target, values)
rig.verdict(after["right"] < len(values), f"{dict(after)} after {loaded}")
