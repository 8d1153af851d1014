"""A remove_prefix is killed half-way, and the cluster then grows from two nodes to four. Looks for
a save that takes what is left for the whole, and replaces the good one. --control adds no node.
"""

import leasehold
from tests.bugs import rig

cluster, folder = rig.Cluster(2, 128, **rig.LEAN), rig.folder()
c = cluster.c
values = rig.keep_all(c, [f"job/{n}" for n in range(60_000)], 64)
c.save("job/", folder)
sample = [*values][::300]
source = "import leasehold, sys; leasehold.Client(sys.argv[1]).remove_prefix('job/')"
remover = rig.python(source, cluster.addresses)
while all(c.contains_many(sample)):
    pass
remover.kill()
remover.wait()
if not any(c.contains_many(sample)):
    rig.missed_moment("the removal had ended")
if not rig.CONTROL:
    cluster.add()
    cluster.add()
cluster.settle()
try:
    saved = c.save("job/", folder)
except leasehold.Error as error:
    saved = repr(error)
other = rig.Node(128, **rig.LEAN).client()
other.load(folder)
after = rig.tally(other, values)
rig.verdict(after["right"] < len(values), f"the folder now gives {dict(after)}; save gave {saved}")
