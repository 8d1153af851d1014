"""Only the first 64 waiting puts claim freed room. Behind 64 that cannot be served, one that can is
starved by small puts.
--control: 63 wait before it.
"""

import collections
import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(64, **rig.FEW_THREADS)
cl = lh.Client(node.address)
for i in range(40):
    cl.put(f"kept{i}", bytes(MiB), keep=True)
live = collections.deque(f"r{i}" for i in range(20))
for k in live:
    cl.put(k, bytes(MiB), reads=1)
huge, ends = bytes(30 * MiB), {}


def wait(name, value, seconds):
    t = time.time()
    try:
        cl.put(name, value, reads=1, wait=seconds)
        ends[name] = "ok", round(time.time() - t, 1)
    except lh.Error as e:
        ends[name] = type(e).__name__, round(time.time() - t, 1)


threads = [
    threading.Thread(target=wait, args=(f"huge{i}", huge, 12))
    for i in range(63 if rig.CONTROL else 64)
]
for t in threads:
    t.start()
time.sleep(1)
threads.append(threading.Thread(target=wait, args=("medium", bytes(12 * MiB), 10)))
threads[-1].start()
time.sleep(0.3)
n = 20
while "medium" not in ends:  # A consumer, and a producer that keeps up with it.
    if live:
        cl.get(live.popleft())
    time.sleep(0.01)
    n += 1
    try:
        cl.put(f"r{n}", bytes(MiB), reads=1)
        live.append(f"r{n}")
    except lh.Full:
        pass
for t in threads:
    t.join()
rig.verdict(
    ends["medium"][0] != "ok",
    f"a waiting put of 12 MiB ended {ends['medium']} while {n - 20} MiB were consumed",
)
