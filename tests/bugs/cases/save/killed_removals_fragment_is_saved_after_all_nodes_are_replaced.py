"""A remove_prefix is killed half-way. Each of three nodes is then lost for good, and a new one
takes its place. Looks for a save that takes what is left for the whole. It must be accepted again
once the removal has been repeated. --control replaces no node.
"""

import leasehold
from tests.bugs import rig

cluster, folder = rig.Cluster(3, 64, **rig.LEAN), rig.folder()
c = cluster.c
sample = [*rig.keep_all(c, [f"job/{n}" for n in range(60_000)], 64)][::300]
source = "import leasehold, sys; leasehold.Client(sys.argv[1]).remove_prefix('job/')"
remover = rig.python(source, cluster.addresses)
while all(c.contains_many(sample)):
    pass
remover.kill()
remover.wait()
if not any(c.contains_many(sample)):
    rig.missed_moment("the removal had ended")
for node in [] if rig.CONTROL else cluster.nodes[:]:
    node.lose()
    cluster.add()
    cluster.settle(quiet=0.2)
c = cluster.client()
try:
    saved = c.save("job/", folder)
except leasehold.InvalidArgument:
    saved = None
c.remove_prefix("job/")
c.put("job/new", b"", keep=True)
c.save("job/", folder)
rig.verdict(saved, f"the fragment's save gave {saved}")
