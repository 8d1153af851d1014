"""Five nodes are stopped in turn, and etcd is emptied. The first two are started, and the others
are forgotten, as the log asks. The two then take writes. The forgotten nodes are started again on
their segments: they erase etcd, and put their old map back. --control: etcd keeps its data.
"""

import time

from tests.bugs import rig

k = rig.Cluster(5, 32, **rig.LEAN)
for node in k.nodes:
    node.stop()
    time.sleep(0.3)
if not rig.CONTROL:
    k.etcd.empty()
for node in k.nodes[:2]:
    node.start(wait=False)
time.sleep(2)
for node in k.nodes[2:]:
    done = k.cli("forget", node.address)
    rig.say(done.returncode, done.stderr)
k.settle()
rig.say(k.brief())
expected = rig.keep_all(k.client(), [f"k{i}" for i in range(2000)], 200)
for node in k.nodes[2:]:
    node.start(wait=False)
time.sleep(3)
k.settles(20)
rig.say(k.brief())
reads = rig.tally(k.client(timeout=2), expected)
rig.verdict(reads["right"] < len(expected), f"kept keys put after the forget: {dict(reads)}")
