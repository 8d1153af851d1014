"""With two of three nodes down, `ls` lists none of the keys that `get` still reads. It should list
the rest and exit 4.
--control has four nodes, so that the two that are left start fresh chains.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4 if rig.CONTROL else 3, 128, **rig.LEAN)
nodes = cluster.nodes
keys = [f"k{i}" for i in range(3000)]
stored = rig.keep_all(cluster.client(), keys, 10)
members = [m["address"] for m in cluster.view()["members"]]
for node in nodes:
    if node.address in members[:2]:
        node.kill()
time.sleep(4)
readable = rig.tally(cluster.client(timeout=1), stored)["right"]
if not (0 < readable < len(keys)):
    rig.setup_failed("no partition lost both copies")
done = cluster.cli("ls", "--timeout=3s")
listed = len(done.stdout.split())
rig.verdict(
    listed < readable,
    f"{readable} keys read, and ls lists {listed}; exit {done.returncode}: {done.stderr.strip()}",
)
