"""The links between nodes count against --max-connections, so they can shut every client out for
good.

Three nodes with --threads 8 --max-connections 40. One client at a time connects, puts a batch
and closes. Each lands on another thread, which opens its own links to the peers. Those stay.
--control has --threads 2.
"""

import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(3, 64, threads="2" if rig.CONTROL else "8", max_connections="40")
failed = 0
for _turn in range(12):
    try:
        with cluster.client(transport="tcp", timeout=2) as c:
            c.put_many({f"k{i}": bytes(MiB if i < 12 else 10) for i in range(200)})
            rig.say("connections:", [s.get("connections") for s in c.stats()])
    except lh.Unavailable as error:
        failed += 1
        rig.say(str(error)[-110:])
    time.sleep(0.3)
rig.verdict(
    failed != 0, f"{failed} of 12 clients were refused, each of them the only client of the cluster"
)
