"""One node of five runs out of files, and its connections to the others are then reset. Its pings
fail at once, which it reports as refusals, so a healthy neighbour is marked down though its
sponsors hear it. The control only resets the connections.
"""

# marks: open

import resource
import subprocess
import time
from collections import Counter

from tests.bugs import rig

cluster = rig.Cluster(5, 32, **rig.FEW_THREADS)
starved, *healthy = cluster.nodes
keys = [cluster.c.put_under("one/", b"v", keep=True, copies=1, near=each.host) for each in healthy]
cluster.settle()
time.sleep(3)
cluster.c.get_many(keys)
logged = len(healthy[0].logged())

pid = starved.process.pid
if not rig.CONTROL:
    hard_limit = resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, hard_limit))
for node in healthy:
    sockets = subprocess.check_output(["ss", "-Htnp", f"dport = :{node.port}"], text=True)
    for line in sockets.splitlines():
        if f"pid={pid}," in line:
            port = line.split()[3].rpartition(":")[2]
            rig.nft(
                "table inet resets { chain out { type filter hook output priority 0; "
                f"tcp sport {port} tcp dport {node.port} reject with tcp reset; }}; }}"
            )

reads, end = Counter(), time.monotonic() + 15
while time.monotonic() < end:
    results = cluster.c.get_many(keys, return_exceptions=True)
    reads.update(getattr(each, "reason", "right") for each in results)
    time.sleep(0.02)
lines = healthy[0].logged()[logged:].splitlines()
downs = sum(f"{node.address} is down" in line for node in healthy for line in lines)
rig.verdict(
    downs > 0 or set(reads) != {"right"},
    f"healthy nodes were marked down {downs} times, and reads of their values gave {dict(reads)}",
)
