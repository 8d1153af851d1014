"""A waiting put that can never be served stops all overwrites of kept keys until its wait ends.

Kept keys take 60% of a node, and are overwritten in turn with values of the same size, so
nothing is ever freed for good. A put of 50% waits. --control leaves that put out.
"""

import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

SECONDS = 15
node = rig.Node(100)
c = node.client()
for i in range(60):
    c.put(f"state/{i}", bytes(MiB), keep=True)


def waiter():
    try:
        node.client().put("big", bytes(50 * MiB), wait=SECONDS + 1)
        rig.say("the large put was stored")
    except lh.Full:
        rig.say("the large put ended as Full, as it must")


thread = threading.Thread(target=(lambda: None) if rig.CONTROL else waiter)
thread.start()
time.sleep(0.3)
began = last_ok = time.time()
tried = refused = 0
while time.time() - began < SECONDS:
    try:
        c.put(f"state/{tried % 60}", bytes(MiB), keep=True)
        last_ok = time.time()
    except lh.Full:
        refused += 1
    tried += 1
    time.sleep(0.01)
free, stuck = c.stats()[0]["free_bytes"], time.time() - last_ok
thread.join()
rig.verdict(
    refused > tried // 20,
    f"{refused} of {tried} overwrites of 1 MiB were refused with {free // MiB} MiB free; "
    f"none succeeded in the last {stuck:.1f} s",
)
