"""Only a node's first take asks the other nodes. Those that follow it, before any advert has come,
are given that node's young items while far older ones wait elsewhere.

Three nodes, no fault. One host has items that are 3 s old, and a trainer starts on another, which
has new ones.
--control: the trainer waits half a second after its first take.
"""

# marks: open

import time

from tests.bugs import rig

ROUNDS, TAKES = 6, 8
k = rig.Cluster(3, 32, **rig.FEW_THREADS)
far, near = k.client_on(0), k.client_on(1)
names = [f"job{i}/rollouts" for i in range(ROUNDS)]
for name in names:
    far.queue(name).put_many([b"old"] * 50)
time.sleep(3)

young = 0
for q in map(near.queue, names):
    q.put_many([b"young"] * 50)
    q.take().done()
    time.sleep(0.5 * rig.CONTROL)
    for _ in range(TAKES):
        batch = q.take()
        young += batch.values == [b"young"]
        batch.done()
rig.verdict(young > 0, f"{young} of {ROUNDS * TAKES} takes passed over items that were 3 s older")
