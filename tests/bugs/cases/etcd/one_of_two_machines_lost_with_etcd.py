"""Two machines have two nodes each. One, which also has etcd, reboots, and all of it comes back
empty. The other machine's nodes ran all along and hold every object, but never put the map back.
--control: etcd keeps its data.
"""

from tests.bugs import rig

k = rig.Cluster(4, 32, hosts=["a", "a", "b", "b"], **rig.LEAN)
expected = rig.keep_all(k.c, [f"k{i}" for i in range(500)], 200)
for node in k.nodes[:2]:
    node.lose()
(k.etcd.kill(), k.etcd.start()) if rig.CONTROL else k.etcd.empty()
for node in k.nodes[:2]:
    node.start(wait=False)
rig.until(lambda: rig.tally(k.client(timeout=2), expected)["right"] == len(expected), 35)
reads = rig.tally(k.client(timeout=2), expected)
rig.say(k.nodes[2].tail(1), k.nodes[3].tail(1))
rig.verdict(reads["right"] < len(expected), f"kept keys: {dict(reads)}")
