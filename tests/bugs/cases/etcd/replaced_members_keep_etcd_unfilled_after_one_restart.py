"""Each of three nodes has been replaced at a new address, and the cluster is whole. The old members
hold nothing, and stay listed for a day. etcd is emptied, and one node restarts on its segment. No
machine is lost. --control: the old members were forgotten.
"""

from tests.bugs import rig

k = rig.Cluster(3, 32, **rig.LEAN)
expected = rig.keep_all(k.c, [f"k{i}" for i in range(500)], 200)
for node in k.nodes[:3]:
    node.stop()
    k.until(lambda view: sum(member["up"] for member in view["members"]) == 2)
    k.add()
    if rig.CONTROL:
        k.cli("forget", node.address).check_returncode()
k.settle()
k.etcd.kill()
k.nodes[-1].kill()
k.etcd.empty()
ready = k.nodes[-1].start(wait=False).is_ready(15)
reads = rig.tally(k.client(timeout=2), expected)
rig.verdict(not ready or reads["right"] < len(expected), f"ready: {ready}; {dict(reads)}")
