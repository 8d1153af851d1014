"""One waiting put whose room is free, but in over 2^20 holes, freezes the whole node.

Kept 100-byte objects fill a node and every other one is removed, which leaves half of it free. A
put of 150 MiB with wait= cannot be served. Gets of another client are timed meanwhile.
--control makes that put larger than the free room, so that it waits in the ordinary way.
"""

import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

SECONDS = 15
node = rig.Node(320)
c = node.client()
count = 320 * MiB // 112 - 1000
if rig.fill(c, (f"k{i}" for i in range(count)), bytes(100), keep=True):
    rig.setup_failed("the fill was refused")
for i in range(0, count, 40000):
    c.remove_many([f"k{j}" for j in range(i, min(count, i + 40000), 2)])
rig.say(count // 2, "objects stay;", c.stats()[0]["free_bytes"] // MiB, "MiB are free")


def waiter():
    try:
        node.client().put("big", bytes((200 if rig.CONTROL else 150) * MiB), wait=SECONDS + 1)
        rig.say("the large put was stored")
    except lh.Error as error:
        rig.say("the large put:", type(error).__name__, error)


thread = threading.Thread(target=waiter)
thread.start()
time.sleep(0.5)
began, times, failed = time.time(), [], 0
while time.time() - began < SECONDS and thread.is_alive():
    at = time.time()
    try:
        assert c.get("k1") == bytes(100)
    except lh.Unavailable:
        failed += 1
    times.append(time.time() - at)
    time.sleep(0.001)
thread.join()
times = sorted(times) or [0]
median = times[len(times) // 2]
rig.verdict(
    median >= 0.02 or failed,
    f"{len(times)} gets of 100 B in {time.time() - began:.0f} s, {failed} failed: "
    f"median {median * 1e3:.2f} ms, longest {times[-1] * 1e3:.0f} ms",
)
