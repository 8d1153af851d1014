"""No fault. Readers lease reads=1 objects and give them back unread, as cancelled or partial gets
do, while a node is drained and undrained. Every lease is released in time, yet objects become
evictable and are lost. --control: no drain.
"""

# marks: cores=2

import multiprocessing as mp
import random
import time

from tests.bugs import rig

COPIES, TTL = 2, 4
cluster = rig.Cluster(COPIES + 2, 32, lease_ttl=f"{TTL}s", copies=str(COPIES), **rig.FEW_THREADS)
cl = cluster.client()
keys = [f"rollout/{i}" for i in range(40000)]
cl.put_many(dict.fromkeys(keys, b"x" * 100), reads=1)
ctx = mp.get_context("fork")
stop, given = ctx.Event(), ctx.Value("l", 0)
longest = ctx.Value("d", 0)


def reader(mine):
    client = cluster.client(transport="tcp")
    while not stop.is_set():
        began, leases = time.time(), client.lease_many(mine)
        time.sleep(0.5 * (1 + random.random() / 2))
        for lease in leases:
            lease.release_unread()
        longest.value = max(longest.value, time.time() - began)
        given.value += len(leases)
    time.sleep(0.5)
    client.close()


readers = [ctx.Process(target=reader, args=(keys[i::8],), daemon=True) for i in range(8)]
for p in readers:
    p.start()
for node in cluster.nodes[:2]:
    for op in ("drain", "undrain"):
        if not rig.CONTROL:
            cluster.c.admin({"op": op, "node": node.address})
        time.sleep(1)
        if not cluster.settles():
            rig.setup_failed("no end to the moves")
stop.set()
for p in readers:
    p.join()
if any(p.exitcode for p in readers):
    rig.setup_failed("a reader failed")
time.sleep(3 * TTL + 4)
for i in range(600):
    cl.put(f"plain/{i}", bytes(512 << 10))
time.sleep(2 * TTL + 3)
gone, stats = cl.contains_many(keys).count(False), cluster.stats()
rig.say(cluster.brief(), "expired leases", [s["expired_leases"] for s in stats])
if any(s["expired_leases"] for s in stats):
    rig.setup_failed("a lease expired")
rig.verdict(
    gone,
    f"{gone} of {len(keys)} unread reads=1 objects are gone, "
    f"after {given.value} leases that were all given back within {longest.value:.2f} s",
)
