"""A consumer has read 200 `reads=1` objects, and releases them while the cluster is being stopped
cleanly, node by node. Once all are back on their segments, they are delivered again.

Where both copies had stopped, its word of the read went to stand-ins, which keep it only in memory.
--control: the last two nodes are not stopped.
"""

import time

from tests.bugs import rig

k = rig.Cluster(4, 16, **rig.LEAN)
tag = k.tags()(0, 1)
stored = {f"{tag}{i}": rig.value(f"v{i}") for i in range(200)}
k.c.put_many(stored, reads=1)
consumer = k.client(transport="tcp")
leases = [consumer.lease(key) for key in stored]
if [bytes(lease.read()) for lease in leases] != [*stored.values()]:
    rig.setup_failed("the first reads")
for node in k.nodes[:2]:
    node.stop()
time.sleep(1)
for lease in leases:
    lease.release()
time.sleep(2)
for node in [] if rig.CONTROL else k.nodes[2:]:
    node.stop()
for node in k.nodes:
    node.running or node.start(wait=False)
k.settle()
time.sleep(1)
counts = rig.tally(k.client(), dict.fromkeys(stored))
rig.verdict(counts["came back"], f"{dict(counts)}")
