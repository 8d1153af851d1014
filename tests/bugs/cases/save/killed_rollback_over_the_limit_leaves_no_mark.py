"""A job grows after its save, and its limit is lowered. Its rollback is killed while it removes,
and the periodic save runs. Looks for a fragment in place of the good save. --control leaves the
limit alone.
"""

import leasehold
from tests.bugs import rig

node, folder = rig.Node(256, max_objects=400_000), rig.folder()
c = node.client()
c.create_job("job/", limit=200 * rig.MiB)
values = rig.keep_all(c, [f"job/{n}" for n in range(20_000)], 64)
c.save("job/", folder)
rig.keep_all(c, [f"job/leak/{n}" for n in range(180_000)], 64)
if not rig.CONTROL:
    c.create_job("job/", limit=20 * rig.MiB)
loader = rig.spawn(rig.BINARY, "load", folder, "--replace", "--address", node.address)
while sum(c.contains(f"job/{n}") for n in range(20)) > 15:
    pass
loader.kill()
loader.wait()
try:
    saved = c.save("job/", folder)
except leasehold.Error as error:
    saved = repr(error)
other = rig.Node(256, max_objects=400_000).client()
other.load(folder)
after = rig.tally(other, values)
rig.verdict(after["right"] < len(values), f"the folder now gives {dict(after)}; save gave {saved}")
