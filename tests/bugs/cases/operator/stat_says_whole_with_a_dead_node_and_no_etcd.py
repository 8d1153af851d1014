"""etcd is down, and a machine of an idle cluster is lost. `leasehold stat` goes on saying
`Copies missing: 0`, which the runbook takes as leave to restart the next. --control keeps etcd.
"""

# marks: open

import re
import time

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
rig.keep_all(cluster.c, [f"key/{i}" for i in range(400)], 100)
if not rig.CONTROL:
    cluster.etcd.kill()
cluster.nodes[0].lose()
time.sleep(10)
missing = int(re.search(r"Copies missing: (\d+)", cluster.cli("stat").stdout)[1])
rig.verdict(missing == 0, f"10 s after the loss of 2,048 copies, stat counts {missing}")
