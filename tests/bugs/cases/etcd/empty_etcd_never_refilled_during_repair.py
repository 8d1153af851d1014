"""If etcd is lost while the map is being edited, as in any repair or drain, the running nodes never
put their map back.

Three nodes, which all keep running. A drain is under way. etcd is killed, and started empty, as
the documents advise. It is tried up to 15 times, since the kill has to meet an edit. --control
does the same to an idle cluster.
--long then waits for the 5 minutes of grace to end, reads the keys, and restarts the nodes.
"""

import sys
import time

from tests.bugs import rig

cluster = rig.Cluster(3, 128, repair_rate="1MiB", **rig.LEAN)
etcd, nodes = cluster.etcd, cluster.nodes
keys = [f"k{i}" for i in range(12000)]
client = cluster.client(timeout=3)
stored = rig.keep_all(client, keys, 4096)
if not rig.CONTROL and cluster.cli("drain", nodes[0].address, "--no-wait").returncode != 0:
    rig.setup_failed("no drain")

for attempt in range(1, 16):  # noqa: B007 (the verdict names it)
    time.sleep(1.5)
    etcd.empty()
    lost_at = time.time()
    stuck = not rig.until(lambda: etcd.ctl("get", "/leasehold/default/map/head").stdout, 20)
    if stuck:
        break
if any(node.process.poll() is not None for node in nodes):
    rig.setup_failed("a node ended")
if stuck:
    rig.say("after 20 s:", cluster.brief(), "|", nodes[0].tail(1))
if stuck and "--long" in sys.argv:
    time.sleep(310 - (time.time() - lost_at))
    rig.say(
        "after 310 s:",
        rig.tally(client, {k: stored[k] for k in keys[:200]}),
        "| map in etcd:",
        bool(etcd.ctl("get", "/leasehold/default/map/head").stdout),
    )
    for node in nodes:
        node.stop()
    for node in nodes:
        node.start(wait=False)
    time.sleep(8)
    for node in nodes:
        rig.say(f"{node.host} after a restart: exit code {node.process.poll()}:", node.tail(1))
rig.verdict(
    stuck,
    f"the map was never put back after loss number {attempt} of etcd"
    if stuck
    else f"the map was put back {attempt} times of {attempt}",
)
