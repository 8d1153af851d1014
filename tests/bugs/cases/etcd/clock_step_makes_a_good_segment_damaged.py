"""The clocks of two nodes step back by a second while they run. Both are then killed and started
again. Each refuses its own good segment as damaged, and says to wipe it. --control: no step.
"""

import time

from tests.bugs import rig

clocks = [rig.Clock(), rig.Clock()]
k = rig.Cluster(2, 32, each=lambda i: {"clock": clocks[i]}, **rig.LEAN)
expected = rig.keep_all(k.c, [f"k{i}" for i in range(500)], 200)
if not rig.CONTROL:
    for clock in clocks:
        clock.step(-1)
time.sleep(3)
for node in k.nodes:
    node.kill()
for node in k.nodes:
    node.start(wait=False)
k.settles(12)
rig.say("exit codes:", [node.process.poll() for node in k.nodes], k.nodes[0].tail(1))
try:
    right = rig.tally(k.client(timeout=2), expected)["right"]
except Exception:
    right = 0
rig.verdict(right < len(expected), f"{right} of {len(expected)} kept keys can be read")
