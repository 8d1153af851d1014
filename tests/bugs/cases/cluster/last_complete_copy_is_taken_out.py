"""A machine of six is lost, and its partner loses its links to two of the four other nodes. The
partner is taken out, though it has the last complete copy and reaches etcd, the clients and two
nodes. Its stored keys are `Unavailable`, and get no second copy, for as long as the cut lasts.
--control: no link is cut.
"""

# marks: open

import time

from tests.bugs import rig

from ._machines import Machines, cut

cluster = Machines(6, 32, **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(900)], 100)
chains = [tuple(chain) for chain in cluster.chains()]
partner, lost = max(set(chains), key=chains.count)
client = cluster.client(transport="tcp", timeout=2)
rig.tally(client, stored)

lost.lose()
time.sleep(0.5)
others = [node.ip for node in cluster.nodes if node not in (partner, lost)]
if not rig.CONTROL:
    cut(partner, f"ip saddr {{ {', '.join(others[:2])} }} drop")
end = time.monotonic() + 12
while time.monotonic() < end:
    rig.fill(client, (f"p{i}" for i in range(200)), b"x")
    time.sleep(0.1)
gets = rig.tally(client, stored)
rig.verdict(gets["right"] < len(stored), f"12 s into the cut: {dict(gets)}")
