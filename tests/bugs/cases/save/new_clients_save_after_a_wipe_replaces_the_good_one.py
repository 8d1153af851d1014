"""A lone node with no segment restarts between two periodic saves of two clients, and a sampler
puts one more item. Looks for a save that replaces the good one by that fragment. --control leaves
the node alone.
"""

import leasehold
from tests.bugs import rig

node, folder = rig.Node(64, segment=None), rig.folder()
c = node.client()
values = rig.keep_all(c, [f"job/{n}" for n in range(2000)], rig.KiB)
c.save("job/", folder)
if not rig.CONTROL:
    node.kill()
    node.start()
c.queue("job/rollouts").put(b"rollout")
try:
    saved = node.client().save("job/", folder)
except leasehold.Error as error:
    saved = repr(error)
other = rig.Node(64).client()
other.load(folder)
after = rig.tally(other, values)
rig.verdict(after["right"] < len(values), f"the folder now gives {dict(after)}; save gave {saved}")
