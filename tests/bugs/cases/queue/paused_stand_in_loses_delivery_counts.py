"""Items use up their deliveries while their tail is down. Their head is then lost, and the tail
returns while the stand-in that has the counts is paused. Looks for deliveries past max_deliveries.
--control pauses no node.
"""

import time

from tests.bugs import rig

k = rig.Cluster(6, 32, lease_ttl="2s", rejoin_wait="2s", **rig.LEAN)
head, tail = k.chains()[0]
writer = k.client_on(k.nodes.index(head)).queue("q")
for _ in range(200):
    writer.put(b"item")
q = k.client(timeout=30).queue("q", max_deliveries=1)
tail.kill()
batch = q.take(200, at_least=200, wait=1.5)
failed = set(batch.keys)
batch.hand_back(failed=True)
stand_ins = [chain[1] for chain in k.chains() if chain[0] is head and len(chain) > 1]
stand_in = max(set(stand_ins), key=stand_ins.count)
time.sleep(0.3)
head.lose()
head.start(wait=False)
time.sleep(1.4)
if not rig.CONTROL:
    stand_in.pause()
tail.start(wait=False)
time.sleep(2.5)
stand_in.resume()
k.settle(quiet=3)
again = failed & set(q.take(200, at_least=200, wait=3).keys)
rig.verdict(again, f"{len(again)} of {len(failed)} items were delivered once more than allowed")
