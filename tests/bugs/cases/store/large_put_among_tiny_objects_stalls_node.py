"""While a put evicts millions of tiny objects, its node answers nobody.

A node with default settings is full of evictable 96-byte objects. One plain put then needs most
of its memory. Meanwhile six other clients get one small kept key.
--control fills the node with 1 MiB objects instead.
"""

import multiprocessing
import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

MEMORY, BIG, SIZE = 1280 * MiB, 1200 * MiB, MiB if rig.CONTROL else 96
node = rig.Node(MEMORY // MiB)
count = MEMORY // SIZE


def filler(first):
    c = node.client()
    for start in range(first * 20000, count, 3 * 20000):
        rig.fill(c, (f"k{i}" for i in range(start, min(count, start + 20000))), bytes(SIZE))


fillers = [multiprocessing.Process(target=filler, args=(i,)) for i in range(3)]
[p.start() for p in fillers]
[p.join() for p in fillers]
c = node.client()
c.put("probe", b"x", keep=True)
rig.say(c.stats()[0]["objects"], "objects")
done, times, failures = threading.Event(), [], []


def reader():
    r = node.client()
    while not done.is_set():
        at = time.time()
        try:
            r.get("probe")
        except lh.Error as error:
            failures.append(error)
        times.append(time.time() - at)
        time.sleep(0.005)


readers = [threading.Thread(target=reader) for _ in range(6)]
[t.start() for t in readers]
time.sleep(0.5)
at = time.time()
try:
    c.put("big", bytes(BIG))
    outcome = "was stored"
except lh.Error as error:
    outcome = f"raised {type(error).__name__}"
    rig.say(error)
took = time.time() - at
done.set()
[t.join() for t in readers]
objects = node.client(timeout=60).stats()[0].get("objects")
rig.say(
    objects, "objects are left; the large value is", "there" if c.contains("big") else "not there"
)
stalled = sum(t > 1 for t in times)
rig.verdict(
    outcome != "was stored" or failures or stalled,
    f"the put {outcome} after {took:.1f} s; {stalled} gets of 6 other clients took over 1 s, "
    f"the longest {max(times):.1f} s, and {len(failures)} failed",
)
