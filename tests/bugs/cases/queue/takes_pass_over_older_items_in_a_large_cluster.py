"""180 takers and 120 writers share a queue on 60 nodes, with no fault. Counts the takes that pass
over an item which is more than a quarter and 1.5 s older than the oldest that they get.
--control does the same with 7 nodes.
"""

# marks: open, racing, cores=16

import bisect
import functools
import multiprocessing as mp
import operator
import os
import random
import threading
import time

import leasehold as lh
from tests.bugs import rig

count = 7 if rig.CONTROL else 60
TAKERS, WRITERS, RUN = 180, 120, 20
STEP, RATE, BATCH = 1.0, 1.0, 4
cluster = rig.Cluster(count, 32, **rig.LEAN)
nodes = cluster.nodes
seeds, now = cluster.addresses, time.monotonic
start = now() + 2


def writer(c, log):
    q = c.queue("q")
    time.sleep(max(start - now(), 0))
    rate = RATE * TAKERS * BATCH / STEP / WRITERS
    while now() < start + RUN:
        time.sleep(random.expovariate(rate))
        item, t = os.urandom(8), now()
        q.put(item)
        log.append(("put", item, t, now()))


def taker(c, log):
    q = c.queue("q")
    time.sleep(max(start - now(), 0) + random.random() * STEP)
    while now() < start + RUN + 4:
        t = now()
        b = q.take(BATCH, wait=2)
        log.append(("take", [bytes(v) for v in b.values], t, now()))
        b.done()
        time.sleep(STEP * (0.5 + random.random()))


def part(i):
    log = []
    ts = [
        threading.Thread(target=f, args=(lh.Client(seeds, transport="tcp"), log))
        for f, k in ((writer, WRITERS), (taker, TAKERS))
        for _ in range(i, k, 6)
    ]
    [t.start() for t in ts], [t.join() for t in ts]
    return log


with mp.Pool(6) as pool:
    log = functools.reduce(operator.iadd, pool.map(part, range(6), 1), [])
puts = {o[1]: o for o in log if o[0] == "put"}
takes = [o for o in log if o[0] == "take" and o[1]]
taken = {i: o[2] for o in takes for i in o[1]}
order = sorted(puts.values(), key=lambda o: o[3])
latest, m = [], 0
for o in order:
    m = max(m, taken.get(o[1], 1e18))
    latest.append(m)
bad = []
for _, items, t, e in takes:
    got = e - min(puts[i][2] for i in items)
    j = bisect.bisect(latest, e)
    if j < len(order) and t - order[j][3] > 1.25 * got + 1.5:
        bad.append((round(t - start, 1), round(got, 2), round(t - order[j][3], 2)))
took = sorted(o[3] - o[2] for o in order)
waits = sorted(taken[i] - o[3] for i, o in puts.items() if i in taken)
rig.say(
    len(puts),
    "puts; p99",
    round(took[len(took) * 99 // 100], 4),
    "waits p50/p99/max",
    [round(waits[int((len(waits) - 1) * p)], 2) for p in (0.5, 0.99, 1)],
    "left",
    len(puts) - len(taken),
)
bad.sort(key=lambda b: b[2] - 1.25 * b[1])
rig.say("(when, got, passed over)", bad[-5:], sorted(bad)[:3], sorted(bad)[-3:])
rig.verdict(bad, f"{len(bad)} of {len(takes)} takes passed over an older item")
