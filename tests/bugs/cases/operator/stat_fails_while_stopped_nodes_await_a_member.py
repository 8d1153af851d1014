"""After `leasehold stop`, etcd loses its data, and three nodes of four start. They wait for the
fourth. The runbook sends the operator to `leasehold stat`, which asks none of the running nodes,
and fails with "no member is up". --control keeps etcd's data.
"""

# marks: open

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
rig.keep_all(cluster.c, [f"key/{i}" for i in range(400)], 100)
cluster.cli("stop").check_returncode()
for node in cluster.nodes:
    node.process.wait(30)
if not rig.CONTROL:
    cluster.etcd.empty()
absent, *others = cluster.nodes
for node in others:
    node.start(wait=False)
time.sleep(8)
stat = cluster.cli("stat")
rig.verdict(absent.address not in stat.stdout, f"exit {stat.returncode} {stat.stderr.strip()}")
