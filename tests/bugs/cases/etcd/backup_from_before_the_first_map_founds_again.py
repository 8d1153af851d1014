"""etcd is backed up after `leasehold init`, and before the nodes start. Later all nodes crash, one
machine comes back empty, and that backup is restored. It repeats the order, so that machine's nodes
found a second cluster, in which kept keys miss. --control: the backup is of the running cluster.
"""

from tests.bugs import rig

etcd = rig.Etcd()
rig.init(etcd=etcd.url).wait(60)
restore = etcd.back_up()
k = rig.Cluster(6, 32, etcd=etcd, hosts="aabbcc", **rig.LEAN)
if rig.CONTROL:
    restore = etcd.back_up()
expected = rig.keep_all(k.c, [f"k{i}" for i in range(100)], 200)
etcd.kill()
for node in k.nodes:
    node.lose() if node.host == "a" else node.kill()
restore()
for node in [node.start(wait=False) for node in k.nodes[:2]]:
    node.is_ready(8)
reads = rig.tally(k.client(timeout=4), expected)
rig.allow_only(reads, "missing", "Unavailable")
rig.verdict(reads["missing"], f"kept keys: {dict(reads)}")
