"""A `rm --prefix` cannot reach half of the nodes, and fails half-way. No node fails. Looks for its
fragment in place of the good save. --control cuts it from one node of four.
"""

import subprocess

import leasehold
from tests.bugs import rig

rig.needs_root()
cluster, folder = rig.Cluster(4, 32, **rig.LEAN), rig.folder()
c = cluster.c
values = rig.keep_all(c, [f"job/{n}" for n in range(5000)], 64)
c.save("job/", folder)
cut = cluster.chains()[0][: 1 if rig.CONTROL else 2]
ports = ", ".join(node.port for node in cut)
rig.nft(
    "table inet cut { chain out { type filter hook output priority 0; "
    f"meta skgid 77 tcp dport {{ {ports} }} drop; }}; }}"
)
seed = next(node.address for node in cluster.nodes if node not in cut)
command = rig.BINARY, "rm", "--prefix", "job/", "-a", seed, "--transport=tcp", "--timeout=3s"
code = rig.spawn(*command, group=77, stderr=subprocess.DEVNULL).wait(60)
left = rig.tally(c, values)
if code == 0 or len(left) < 2:
    rig.missed_moment(f"the removal gave {code}, and left {left}")
try:
    saved = c.save("job/", folder)
except leasehold.Error as error:
    saved = repr(error)
other = rig.Node(32).client()
other.load(folder)
after = rig.tally(other, values)
rig.verdict(after["right"] < len(values), f"the folder now gives {dict(after)}; save gave {saved}")
