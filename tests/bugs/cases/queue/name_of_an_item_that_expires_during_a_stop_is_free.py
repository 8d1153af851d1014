"""The `ttl` of unfinished items ends while their partitions have no head. Nobody leaves receipts,
so repeats of their parts take effect again, well within 10 minutes.

Three nodes, which are stopped by `leasehold stop`, and started. No head is lost.
--control: no stop.
"""

# marks: open

import time

from tests.bugs import rig

NAMES, TTL = [f"41/prompt-{i}" for i in range(300)], 5.0
k = rig.Cluster(3, 32, lease_ttl="2s", **rig.FEW_THREADS)
q = k.c.queue("job/rollouts")
for name in NAMES:
    q.put(b"value", item=name, part="a", parts=2, ttl=TTL)
if not rig.CONTROL:
    k.cli("stop")
    for node in k.nodes:
        node.process.wait(30)
time.sleep(TTL + 1)
if not rig.CONTROL:
    for node in k.nodes:
        node.start(wait=False)
k.settle()
for name in NAMES:
    q.put_many([b"value"] * 2, item=name, part=["a", "b"], parts=2)
again = len(q.take(len(NAMES), at_least=len(NAMES), wait=4))
rig.verdict(again > 0, f"repeats brought back {again} of {len(NAMES)} expired items")
