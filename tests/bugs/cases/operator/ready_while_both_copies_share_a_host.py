"""In a rolling reboot of two machines with two nodes each, `ready` and `Copies missing: 0` come
while most partitions have both copies on the machine that is rebooted next.

Machine A is away for so long that the operator forgets its nodes, and B's two nodes repair
to each other. A's nodes return with new segments. The operator waits for both to be ready, and
for `Copies missing: 0`, and reboots B.
--control also waits until no partition is moving.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 128, hosts="AABB", rejoin_wait="1s", repair_rate="2MiB", **rig.LEAN)
nodes = cluster.nodes
keys = [f"k{i}" for i in range(4000)]
stored = rig.keep_all(cluster.client(), keys, 8192)

for machine in nodes[:2], nodes[2:]:
    for node in machine:
        node.process.terminate()
    for node in machine:
        node.process.wait()
        node.lose()
    if machine[0] is nodes[0]:
        time.sleep(2)
        for node in machine:
            cluster.cli("forget", node.address).check_returncode()
        cluster.settle()
    began = time.time()
    for node in machine:
        node.start(wait=False)
    for node in machine:
        node.await_ready()
    rig.until(lambda: cluster.view()["copies_missing"] == 0, 60) or rig.setup_failed(
        "copies stay missing"
    )
    if rig.CONTROL and machine[0] is nodes[0]:
        cluster.settle()
    rig.say(
        f"machine {machine[0].host} is ready after {time.time() - began:.1f} s:", cluster.brief()
    )

counts = rig.tally(cluster.client(), stored)
rig.verdict(
    counts["right"] < len(keys),
    f"{len(keys) - counts['right']} of {len(keys)} kept keys lost: {dict(counts)}, "
    f"lost_partitions {cluster.view()['lost_partitions']}",
)
