"""A taker holds 50 items, and both of their copies are restarted on their segments, one after the
other. A second taker then gets the same items. --control: no restart.
--together: they are killed at once. --alone: there is one node, with no etcd.
"""

import sys

from tests.bugs import rig

if "--alone" in sys.argv:
    nodes = [rig.Node(32, **rig.FEW_THREADS)]
else:
    nodes = rig.Cluster(2, 32, **rig.FEW_THREADS).nodes
first, second = (nodes[0].client().queue("job/rollouts") for _ in range(2))
for number in range(50):
    first.put(b"%d" % number)
held = first.take(50, at_least=50, wait=5)
if len(held) != 50:
    rig.setup_failed("the first taker did not get the items")
if "--together" in sys.argv and not rig.CONTROL:
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start(wait=False)
elif not rig.CONTROL:
    for node in nodes:
        node.stop()
        node.start(wait=False)
for node in nodes:
    node.await_ready()
stolen = second.take(50, at_least=50, wait=3)
rig.verdict(stolen, f"a second taker got {len(stolen)} of the 50 items that a live one holds")
