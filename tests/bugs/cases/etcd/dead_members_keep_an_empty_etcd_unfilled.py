"""A cluster of four is drained down to two, and the two drained nodes are stopped cleanly. They
hold nothing. Later etcd comes back empty. The other two have run all along, and one is the editor,
but they never put the map back: there is no failover, and every call fails after 5 minutes (see
that with --long). --control: only one node is drained.
"""

import sys
import time

from tests.bugs import rig

k = rig.Cluster(4, 32, **rig.LEAN)
expected = rig.keep_all(k.c, [f"k{i}" for i in range(500)], 200)
for node in k.nodes[3 if rig.CONTROL else 2 :]:
    k.cli("drain", node.address).check_returncode()
    node.stop()
    k.settle()
time.sleep(2)
k.etcd.empty()


def is_refilled():
    return b"/map/" in k.etcd.ctl("get", "--prefix", "--keys-only", "/").stdout


refilled = rig.until(is_refilled, 320 if "--long" in sys.argv else 25)
rig.say(k.nodes[0].tail(1), k.nodes[1].tail(1))
reads = dict(rig.tally(k.client(timeout=2), expected))
rig.verdict(not refilled, f"etcd is {'' if refilled else 'not '}refilled; reads: {reads}")
