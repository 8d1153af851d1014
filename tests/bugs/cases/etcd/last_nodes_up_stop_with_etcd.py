"""Three nodes of five are down, and the other two serve their own keys. Once etcd is down too, they
stop. --control: etcd stays up.
"""

# marks: open

import time

from tests.bugs import rig

cluster = rig.Cluster(5, 32, rejoin_wait="10m", **rig.LEAN)
tag = cluster.tags()(0, 1)
stored = rig.keep_all(cluster.c, [f"{tag}{i}" for i in range(10)], 100)
for node in cluster.nodes[2:]:
    node.kill()
rig.until(lambda: sum(each["up"] for each in cluster.view()["members"]) == 2, 60, "the failover")
client = cluster.client(timeout=3)
rig.until(lambda: rig.tally(client, stored)["right"] == len(stored), 60, "service by the two")
if not rig.CONTROL:
    cluster.etcd.kill()
time.sleep(5)
counts = rig.tally(client, stored)
rig.allow_only(counts, "right", "Unavailable")
rig.verdict(counts["right"] < len(stored), f"with most nodes down: {dict(counts)}")
