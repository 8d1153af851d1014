"""A backlog has filled a job's limit. Its prefix job/state/, of one key, is rolled back to its own
save. Looks for a load that removes the key and then is Full. --control leaves room for one more
object.
"""

import leasehold
from tests.bugs import rig

c, folder = rig.Node(64).client(timeout=2), rig.folder()
c.create_job("job/", limit=rig.MiB)
c.put("job/state/step", b"41", keep=True)
c.save("job/state/", folder)
rig.fill(c, [f"job/backlog/{n}" for n in range(20_000)], b"x", keep=True)
if rig.CONTROL:
    c.remove("job/backlog/0")
try:
    outcome = c.load(folder, replace=True)
except leasehold.Error as error:
    outcome = repr(error)
step = c.get("job/state/step")
rig.verdict(step != b"41", f"job/state/step is {step} after {outcome}")
