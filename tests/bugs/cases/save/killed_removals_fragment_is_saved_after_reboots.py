"""A remove_prefix is killed half-way. Both nodes then reboot in turn, and each is refilled, so no
key is lost. Looks for a save that takes what is left for the whole, and replaces the good one.
--control: they restart on their segments.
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
for node in cluster.nodes:
    node.kill() if rig.CONTROL else node.lose()
    node.start()
    cluster.settle()
try:
    saved = c.save("job/", folder)
except leasehold.InvalidArgument as error:
    saved = repr(error)
other = rig.Node(128, **rig.LEAN).client()
other.load(folder)
after = rig.tally(other, values)
rig.allow_only(after, "right", "missing")
rig.verdict(after["missing"], f"the folder now gives {dict(after)}; save gave {saved}")
