"""Etcd goes down, and one node of five crashes and is started again at once on its segment. The
other four must go on. But they stop answering until etcd is back. If they had already noticed
the node's silence, they stop at the next short pause of any other node instead, so this tries
that too. --control: the crashed node stays down.
"""

import time

from tests.bugs import rig

k = rig.Cluster(5, 32)
expected = {f"k{i}": rig.value(f"k{i}") for i in range(1000)}
whole = {"right": len(expected)}
k.c.put_many(expected, keep=True)
k.etcd.kill()
k.nodes[2].kill()
if not rig.CONTROL:
    k.nodes[2].start(wait=False)
time.sleep(5)
counts = rig.tally(k.client(timeout=5), expected)
rig.say("5 s after the crash:", counts)
for other in (3, 4):
    if counts == whole:
        k.nodes[other].pause()
        time.sleep(0.8)
        k.nodes[other].resume()
        time.sleep(5)
        counts = rig.tally(k.client(timeout=5), expected)
        rig.say("5 s after another node paused for 0.8 s:", counts)
k.etcd.start()
rig.until(lambda: rig.tally(k.client(timeout=2), expected) == whole, 30)
rig.say("with etcd back:", rig.tally(k.c, expected))
rig.verdict(
    counts != whole,
    f"{1000 - counts.get('right', 0)} of 1000 kept keys could not be read while etcd was down",
)
