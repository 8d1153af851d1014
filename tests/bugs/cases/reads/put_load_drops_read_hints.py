"""No fault. While many clients put batches, a node drops its hints to the other copy. Leases that
were given back unread then count, and the unread reads=1 objects are evicted; objects that were
read are delivered again seconds later.
--control: the same load, but the leases are given back, and the reads made, just before it.
"""

# marks: cores=2

import multiprocessing as mp
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

WRITERS, KEY, TTL = 96, 200, 10
cluster = rig.Cluster(2, 128, lease_ttl=f"{TTL}s", **rig.FEW_THREADS)
ctx = mp.get_context("fork")
go, stop, failed = ctx.Event(), ctx.Event(), ctx.Value("i", 0)


def writer(w):
    client, items = (
        cluster.client(transport="tcp"),
        {f"{w}/{i}/".ljust(KEY, "k"): b"v" * 64 for i in range(1024)},
    )
    go.wait()
    while not stop.is_set():
        try:
            client.put_many(items)
        except lh.Error:
            failed.value += 1


def process(p):
    threads = [threading.Thread(target=writer, args=(p * 1000 + t,)) for t in range(WRITERS // 4)]
    for t in threads:
        t.start()
    for t in threads:
        t.join()


ps = [ctx.Process(target=process, args=(p,), daemon=True) for p in range(4)]
for p in ps:
    p.start()
cl = cluster.client(transport="tcp")
unread, read = [f"unread/{i}" for i in range(400)], [f"read/{i}" for i in range(400)]
cl.put_many(dict.fromkeys(unread + read, b"x" * 100), reads=1)
time.sleep(2)
epoch = cluster.view()["epoch"]
leases = cl.lease_many(unread)
time.sleep(0.5)
readers, first_reads = ThreadPoolExecutor(20), []  # A get waits for its counts, as long as a put.


def act():
    for i in range(0, 400, 20):
        for lease in leases[i : i + 20]:
            lease.release_unread()
        first_reads.append(readers.submit(cl.get_many, read[i : i + 20]))
        time.sleep(0.1)


began = time.time()
if rig.CONTROL:
    act()
go.set()
time.sleep(1.5)
if not rig.CONTROL:
    act()
if time.time() - began > TTL - 1:
    rig.missed_moment("too slow: the leases ran out")
if not all(all(each.result()) for each in first_reads):
    rig.setup_failed("a first read missed")
stop.set()
for p in ps:
    p.join()
time.sleep(2)
listed = [o.key for o in cluster.client().scan("read/")]
again = {
    k
    for _ in range(4)
    for k, v in zip(read, cluster.client(transport="tcp").get_many(read), strict=False)
    if v
}
rig.say(
    f"2 s after the load: {len(listed)} consumed objects are listed, "
    f"and {len(again)} are delivered a second time"
)
time.sleep(2 * TTL + 8)
for i in range(400):
    cl.put(f"plain/{i}", bytes(MiB))
gone = sum(not x for x in cluster.client().contains_many(unread))
stats = cluster.stats()
if cluster.view()["epoch"] != epoch or any(s["expired_leases"] for s in stats):
    rig.setup_failed("a failover, or a lease expired")
rig.verdict(
    gone or again,
    f"{gone} of 400 unread reads=1 objects are gone, "
    f"and {len(again)} of 400 were delivered twice; failed puts {failed.value}",
)
