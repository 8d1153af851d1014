"""Three copies in three racks, 60% full of kept objects. A machine is lost, and its copies do not
fit in its rack. A node of its set then restarts on its segment. It has missed nothing and says
`ready`, but never gets back in sync. So the next node's restart makes their keys `Unavailable`.
--control: the nodes are 30% full, so that the repair fits.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(
    6, 32, copies=3, rejoin_wait="5s", each=lambda i: {"rack": f"r{i % 3}"}, **rig.LEAN
)
count = 4800 if rig.CONTROL else 9600
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(count)], 4 * rig.KiB)
chains = [tuple(chain) for chain in cluster.chains()]
lost, first, second = max(set(chains), key=chains.count)

lost.lose()
time.sleep(9)
before = cluster.view()["copies_missing"]
first.stop()
first.start(wait=False)
ready = first.is_ready(20)
cluster.until(lambda view: view["copies_missing"] <= before * 1.1, 20)
after = cluster.view()["copies_missing"]

second.stop()
gets = rig.tally(cluster.client(timeout=3), dict([*stored.items()][:600]))
rig.verdict(
    gets["right"] < 600,
    f"copies missing: {before} before the restart, {after} after "
    f"(ready: {ready}); then {dict(gets)}",
)
