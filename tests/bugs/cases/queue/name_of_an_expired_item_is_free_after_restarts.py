"""Every copy sees the `ttl` of unfinished items end, and restarts before a head has left their
receipts. Repeats of their parts then take effect again, well within 10 minutes.

Three nodes are stopped. After the `ttl`, each runs alone for a moment, and then all are started.
--control: none runs alone.
"""

import time

from tests.bugs import rig

NAMES, TTL = [f"41/prompt-{i}" for i in range(300)], 5.0
k = rig.Cluster(3, 32, lease_ttl="2s", **rig.FEW_THREADS)
q = k.c.queue("job/rollouts")
for name in NAMES:
    q.put(b"value", item=name, part="a", parts=2, ttl=TTL)
k.stop()
time.sleep(TTL + 1)
for node in [] if rig.CONTROL else k.nodes:
    node.start(wait=False)
    time.sleep(1)
    node.kill()
for node in k.nodes:
    node.start(wait=False)
k.settle()
if not rig.until(lambda: q.stats()["bytes"] == 0, 20):
    rig.verdict(True, f"expired parts stay: {q.stats()}")
for name in NAMES:
    q.put_many([b"value"] * 2, item=name, part=["a", "b"], parts=2)
again = len(q.take(len(NAMES), at_least=len(NAMES), wait=4))
rig.verdict(again > 0, f"repeats brought back {again} of {len(NAMES)} expired items")
