"""A `rm --prefix` reaches only two nodes of six, and fails. Those are killed. The removal is
repeated, and the job is filled anew. They return. Looks for a save that is refused.
--control leaves them up.
"""

import subprocess

import leasehold
from tests.bugs import rig

rig.needs_root()
cluster, folder = rig.Cluster(6, 32, **rig.LEAN), rig.folder()
c, keys = cluster.client(timeout=30), [f"job/{n}" for n in range(5000)]
rig.keep_all(c, keys, 64)
near = cluster.chains()[0]
ports = ", ".join(node.port for node in cluster.nodes if node not in near)
rig.nft(
    "table inet cut { chain out { type filter hook output priority 0; "
    f"meta skgid 77 tcp dport {{ {ports} }} drop; }}; }}"
)
seed = near[0].address
command = rig.BINARY, "rm", "--prefix", "job/", "-a", seed, "--transport=tcp", "--timeout=3s"
if rig.spawn(*command, group=77, stderr=subprocess.DEVNULL).wait(60) == 0:
    rig.missed_moment("the first removal succeeded")
rig.say(f"{sum(c.contains_many(keys))} keys are left")
away = [] if rig.CONTROL else near
for node in away:
    node.kill()
c.remove_prefix("job/")
rig.keep_all(c, keys, 64)
for node in away:
    node.start(wait=False)
cluster.settle()
try:
    saved = c.save("job/", folder)
except leasehold.InvalidArgument as error:
    saved = error
rig.verdict(not isinstance(saved, dict), f"save gave {saved!r}")
