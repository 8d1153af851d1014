"""No fault. Puts that wait for room on one full node hold room on their other copy for the whole
wait. That node evicts its objects, and refuses puts that have nothing to do with the full node.
--control: the full node is the one that is asked first.
"""

import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(4, 64, **rig.FEW_THREADS)
cl, pair = cluster.client(), cluster.tags()
order = cluster.members()
full, healthy = (order[0], order[1]) if rig.CONTROL else (order[1], order[0])
r, s = order[2:]
i = 0
try:
    while True:
        cl.put(f"{pair(full, (r, s)[i % 2])}kept{i}", bytes(128 << 10), keep=True)
        i += 1
except lh.Full:
    pass
plain = [f"{pair(healthy, r)}plain{i}" for i in range(80)]
cl.put_many({k: bytes(256 << 10) for k in plain})


def state():
    return next(
        {k: x[k] for k in x if k in ("objects", "evictions", "kept_bytes", "writing_bytes")}
        for x in cluster.stats()
        if x["address"] == cluster.nodes[healthy].address
    )


rig.say("the healthy node:", state())
ends = []


def waiter(i):
    try:
        cl.put(f"{pair(healthy, full)}wait{i}", bytes(MiB), reads=1, wait=8)
        ends.append("ok")
    except lh.Error as e:
        ends.append(type(e).__name__)


threads = [threading.Thread(target=waiter, args=(i,)) for i in range(64)]
for t in threads:
    t.start()
time.sleep(2)
results = []
for i in range(40):
    results += cl.put_many({f"{pair(healthy, s)}other{i}": bytes(1000)}, return_exceptions=True)
    time.sleep(0.1)
now = state()
rig.say("the healthy node:", now, [str(x) for x in results if isinstance(x, Exception)][:1])
for t in threads:
    t.join()
if set(ends) != {"Full"}:
    rig.setup_failed(f"the waiting puts ended {set(ends)}")
rig.verdict(
    rig.tally_results(results).get("Full") or now["evictions"],
    f"1 KB puts to two nodes with room: {rig.tally_results(results)}; "
    f"the healthy node evicted {now['evictions']} of 80 objects for puts that were all refused",
)
