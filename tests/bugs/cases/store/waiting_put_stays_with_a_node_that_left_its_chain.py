"""A put(wait=) never looks at the map again while it waits. One that began while a full node stood
in for a restarting one waits there to the end, and raises Full, though its chain had room a
second later. --control: the puts begin after the restart.
"""

# marks: cores=2

import threading
import time

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(3, 64, **rig.FEW_THREADS)
cl, pair = cluster.client(), cluster.tags()
i = 0
try:
    while True:
        cl.put(f"{pair(2, i % 2)}kept{i}", bytes(128 << 10), keep=True)
        i += 1
except lh.Full:
    pass
rig.say(cluster.brief())
ends = []


def waiter(i):
    try:
        cl.put(f"{pair(0, 1)}wait{i}", bytes(256 << 10), reads=1, wait=20)
        ends.append(("ok", time.time()))
    except lh.Error as e:
        ends.append((type(e).__name__, time.time()))


threads = [threading.Thread(target=waiter, args=(i,)) for i in range(8)]
cluster.nodes[1].stop()
time.sleep(0.5)
if not rig.CONTROL:
    [t.start() for t in threads]
time.sleep(0.5)
cluster.nodes[1].start(wait=False)
if not cluster.nodes[1].is_ready() or not cluster.settles():
    rig.setup_failed("no restart")
whole = time.time()
if rig.CONTROL:
    [t.start() for t in threads]
cl.put(f"{pair(0, 1)}fresh", bytes(256 << 10), reads=1)
rig.say("a new put to the same chain succeeds at once;", cluster.brief())
for t in threads:
    t.join()
rig.verdict(
    any(e != "ok" or t > whole + 4 for e, t in ends),
    f"the waiting puts ended {sorted({e for e, _ in ends})}, "
    f"{max(t for _, t in ends) - whole:.1f} s after the cluster was whole",
)
