"""Three machines have two nodes each. All nodes crash, and the first machine, which also has etcd,
comes back empty. Its nodes start a cluster, and a new client puts a key there. The four nodes that
have every object then start, a second apart, and exit. --control: nothing is put.
"""

import contextlib
import time

import leasehold
from tests.bugs import rig

k = rig.Cluster(6, 32, hosts="aabbcc", **rig.LEAN)
expected = rig.keep_all(k.c, [f"k{i}" for i in range(500)], 200)
k.etcd.kill()
for node in k.nodes:
    node.kill()
rebooted, rest = k.nodes[:2], k.nodes[2:]
k.etcd.empty()
for node in rebooted:
    node.lose()
    node.start(wait=False)
rebooted[0].is_ready(5)
if not rig.CONTROL:
    with contextlib.suppress(leasehold.Unavailable):
        rebooted[0].client(timeout=2).put("new", b"x")
        expected["new"] = b"x"
for node in rest:
    time.sleep(1)
    node.start(wait=False)
rig.until(lambda: rig.tally(k.client(timeout=2), expected)["right"] == len(expected), 25)
reads, lost = rig.tally(k.client(timeout=2), expected), k.view()["lost_partitions"]
rig.say([node.process.poll() for node in k.nodes], rebooted[0].tail(2), rest[0].tail(2))
rig.verdict(
    reads["right"] < len(expected) or lost,
    f"kept keys: {dict(reads)}; lost_partitions {lost}",
)
