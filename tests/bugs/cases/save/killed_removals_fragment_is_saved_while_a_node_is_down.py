"""A remove_prefix reaches two nodes of four, and is killed. One of those two then fails. Looks for
a save that takes what is left for the whole, and replaces the good one. --control: no node fails.
"""

import time

import leasehold
from tests.bugs import rig

rig.needs_root()
cluster, folder = rig.Cluster(4, 32, **rig.LEAN), rig.folder()
c = cluster.client(timeout=60)
values = rig.keep_all(c, [f"job/{n}" for n in range(5000)], 64)
c.save("job/", folder)
ports = ", ".join(node.port for node in cluster.nodes[2:])
rig.nft(
    "table inet cut { chain out { type filter hook output priority 0; "
    f"meta skgid 77 tcp dport {{ {ports} }} drop; }}; }}"
)
command = rig.BINARY, "rm", "--prefix", "job/", "--transport=tcp", "--timeout=10s"
remover = rig.spawn(*command, "-a", cluster.nodes[0].address, group=77)
if not rig.until(lambda: not all(c.contains_many([*values])), 60):
    rig.missed_moment("nothing was removed")
time.sleep(3)  # It renews its lock, and says how many nodes it has reached.
remover.kill()
remover.wait()
if not rig.CONTROL:
    cluster.nodes[0].kill()
    rig.until(lambda: not all(each["up"] for each in cluster.view()["members"]), 60, "the failover")
try:
    saved = c.save("job/", folder)
except leasehold.InvalidArgument as error:
    saved = repr(error)
other = rig.Node(32, **rig.LEAN).client(timeout=60)
other.load(folder)
after = rig.tally(other, values)
rig.allow_only(after, "right", "missing")
rig.verdict(after["missing"], f"the folder now gives {dict(after)}; save gave {saved}")
