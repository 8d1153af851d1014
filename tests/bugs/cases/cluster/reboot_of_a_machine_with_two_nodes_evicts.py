"""Three machines run two nodes each, 85% full of plain objects. They are rebooted in turn, with no
put, and each time the operator waits until the cluster is whole. A machine's first node to return
ends the wait for its second, whose copies then go to full nodes. --control: six machines.
"""

import time

from tests.bugs import rig

hosts = "UVWXYZ" if rig.CONTROL else "XXYYZZ"
k = rig.Cluster(6, 32, hosts=hosts, **rig.LEAN)
stored = {f"k{i}": rig.padded(f"k{i}", 8192) for i in range(10_444)}
keys = list(stored)
for first in range(0, len(keys), 500):
    k.c.put_many({key: stored[key] for key in keys[first : first + 500]})
if rig.tally(k.c, stored)["right"] < len(stored):
    rig.setup_failed("the objects did not fit")
for host in sorted(set(hosts)):
    machine = [node for node in k.nodes if node.host == host]
    for node in machine:
        node.process.terminate()
    for node in machine:
        node.process.wait()
        node.lose()
    time.sleep(2)
    for node in machine:
        node.start(wait=False)
        time.sleep(1)
    for node in machine:
        node.await_ready()
    k.settle()
counts = rig.tally(k.c, stored)
rig.verdict(counts["right"] < len(stored), f"after a rolling reboot: {dict(counts)}")
