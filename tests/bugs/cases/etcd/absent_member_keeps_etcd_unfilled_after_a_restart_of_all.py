"""All three nodes crash, and one machine is lost together with etcd. The other two start on their
segments, which hold every object, and never put the map back. --control: the third is forgotten.
"""

# marks: open

from tests.bugs import rig

k = rig.Cluster(3, 32, **rig.LEAN)
expected = rig.keep_all(k.c, [f"k{i}" for i in range(300)], 200)
k.etcd.kill()
for node in k.nodes:
    node.kill()
gone = k.nodes.pop()
k.etcd.empty()
for node in k.nodes:
    node.start(wait=False)
if rig.CONTROL:
    rig.until(lambda: k.cli("forget", gone.address).returncode == 0, 10, "the order to forget")
k.nodes[0].is_ready(30 if rig.CONTROL else 10)
reads = rig.tally(k.client(timeout=10 if rig.CONTROL else 1), expected)
rig.allow_only(reads, "right", "Unavailable")
rig.verdict(reads["right"] < len(expected), f"kept keys: {dict(reads)}")
