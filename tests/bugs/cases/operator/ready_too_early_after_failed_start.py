"""In a rolling reboot, a node whose first start on its new segment failed says `ready` before the
repair.

Three nodes, two copies. Machine 0 is rebooted, which empties /dev/shm. Its first start fails (a
mistyped --copies), and the second is right. The operator waits for `ready` and /readyz, and
reboots machine 1. --control leaves the failed start out. With --no-etcd, the first start cannot
reach etcd instead, and is restarted. With --forgotten, machine 0 keeps its segment, but is
forgotten while it is down, so it also comes back with nothing.
--repair-rate is low so that 64 MiB takes about 10 s, where a real node's 400 GB takes minutes.
"""

import sys
import time
import urllib.request

from tests.bugs import rig

cluster = rig.Cluster(3, 128, repair_rate="2MiB", **rig.LEAN)
nodes = cluster.nodes
keys = [f"k{i}" for i in range(8000)]
stored = rig.keep_all(cluster.client(), keys, 8192)

for node in nodes[:2]:
    node.stop()
    forgotten = node is nodes[0] and not rig.CONTROL and "--forgotten" in sys.argv
    if not forgotten:
        node.lose()
    time.sleep(1)
    if forgotten:
        if cluster.cli("forget", node.address).returncode != 0:
            rig.setup_failed("forget failed")
        time.sleep(1)
    elif node is nodes[0] and not rig.CONTROL and "--no-etcd" in sys.argv:
        node.start(wait=False, etcd=f"http://{rig.free_address()}").is_ready(2)
        node.stop()
    elif node is nodes[0] and not rig.CONTROL:
        if node.start(wait=False, copies=3).process.wait(20) != 2:
            rig.setup_failed("the mistyped start was not refused")
        rig.say("first start refused:", node.tail(1))
    metrics, began = rig.free_address(), time.time()
    node.start(wait=False, metrics=metrics).await_ready(80)
    status = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open(f"http://{metrics}/readyz")
        .status
    )
    rig.say(
        f"{node.host} is ready after {time.time() - began:.1f} s, /readyz {status}:",
        cluster.brief(),
    )

time.sleep(1)
counts = rig.tally(cluster.client(), stored)
rig.verdict(
    counts["right"] < len(keys),
    f"{len(keys) - counts['right']} of {len(keys)} kept keys lost: {dict(counts)}, "
    f"lost_partitions {cluster.view()['lost_partitions']}",
)
