"""`drain ADDRESS` exits 0 with the node still full, if that node restarts on its segment at another
address meanwhile.

Three nodes with --copies 1. The operator then follows the documents: stop, forget, wipe.
--control restarts it at the same address.
"""

import subprocess
import time

from tests.bugs import rig

cluster = rig.Cluster(3, 128, copies=1, repair_rate="2MiB", **rig.LEAN)
nodes = cluster.nodes
keys = [f"k{i}" for i in range(6000)]
stored = rig.keep_all(cluster.client(), keys, 8192)
node, rest = nodes[0], nodes[1:]
drain = rig.spawn(rig.BINARY, "drain", node.address, "-a", ",".join(n.address for n in rest), "-q")
time.sleep(1.5)
node.stop()
if not rig.CONTROL:
    node.settings["listen"] = rig.free_address()
node.start(wait=False)
code = drain.wait(70)
held = next(m["partitions"] for m in cluster.view()["members"] if m["address"] == node.address)
rig.say(f"drain exited with {code}, and the node holds {held} partitions")
if code == 0:
    node.stop()
    time.sleep(0.5)
    assert (
        cluster.cli("forget", node.address).returncode == 0
        and subprocess.call([rig.BINARY, "wipe", node.segment]) == 0
    )
    time.sleep(2)
counts = rig.tally(cluster.client(), stored)
rig.verdict(
    code == 0 and held > 0,
    f"drain exited {code} with {held} partitions left; "
    f"{counts['missing']} of {len(keys)} kept keys lost",
)
