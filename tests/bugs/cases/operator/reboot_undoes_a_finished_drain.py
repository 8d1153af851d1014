"""With --copies 1, `drain` returns 0, and the machine reboots before the operator's next steps:
stop, `forget`. Its node starts at boot, with no segment left. Looks for kept keys that miss.
--control restarts the node on its segment.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 32, copies=1, **rig.LEAN)
values = rig.keep_all(cluster.c, [f"k/{i}" for i in range(3000)], 200)
node = cluster.nodes[2]
cluster.cli("drain", node.address).check_returncode()
node.kill() if rig.CONTROL else node.lose()
node.start()
view = cluster.settle(quiet=3)
(held,) = (each["partitions"] for each in view["members"] if each["address"] == node.address)
node.stop()
cluster.cli("forget", node.address).check_returncode()
cluster.settle()
counts = rig.tally(cluster.client(), values)
rig.verdict(held or counts["missing"], f"the drained node held {held} partitions: {dict(counts)}")
