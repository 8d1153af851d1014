"""Two of four nodes are down while a remove_prefix is killed, and return on their segments.
Looks for a save that replaces the good one by what is left. --control leaves all up.
"""

import leasehold
from tests.bugs import rig

cluster, folder = rig.Cluster(4, 128, rejoin_wait="2s", **rig.LEAN), rig.folder()
c = cluster.c
values = rig.keep_all(c, [f"job/{n}" for n in range(60_000)], 64)
c.save("job/", folder)
away = [] if rig.CONTROL else cluster.nodes[2:]
for node in away:
    node.kill()
    cluster.settle()
sample = [*values][::300]
source = "import leasehold, sys; leasehold.Client(sys.argv[1]).remove_prefix('job/')"
remover = rig.python(source, cluster.addresses)
while all(c.contains_many(sample)) and remover.poll() is None:
    pass
remover.kill()
remover.wait()
if not any(c.contains_many(sample)):
    rig.missed_moment("the removal had ended")
for node in away:
    node.start()
cluster.settle()
try:
    saved = c.save("job/", folder)
except leasehold.Error as error:
    saved = repr(error)
other = rig.Node(128, **rig.LEAN).client()
other.load(folder)
after = rig.tally(other, values)
rig.verdict(after["right"] < len(values), f"the folder now gives {dict(after)}; save gave {saved}")
