"""One node of a pair is down while a reader leaves the `with` of its leases on reads=1 values. Its
timeout is longer than the rest of its leases. Each `with` raises Unavailable, which says that the
object stays. The claims have lapsed by then, so the values are evicted once the node is back and
the cluster fills. The control has a timeout that ends before the leases do.
"""
# marks: open

import threading
import time

import leasehold
from tests.bugs import rig

TTL, VALUE = 8, b"r" * (64 * rig.KiB)

cluster = rig.Cluster(2, 16, lease_ttl=f"{TTL}s", **rig.FEW_THREADS)
head, second = cluster.nodes
nodes_of = cluster.locator()
keys = [key for n in range(200) if nodes_of(key := f"rollout/{{{n}}}")[0] is head][:6]
cluster.c.put_many(dict.fromkeys(keys, VALUE), reads=1)
have_read, may_end = threading.Barrier(len(keys) + 1), threading.Event()
ends = {}


def work(value):
    have_read.wait()
    may_end.wait()
    return value


def read(key):
    client = cluster.client(timeout=2 if rig.CONTROL else 12)
    try:
        with client.lease(key) as lease:
            work(lease.read())
        ends[key] = "returned"
    except leasehold.Error as error:
        ends[key] = type(error).__name__


readers = [threading.Thread(target=read, args=[key]) for key in keys]
for reader in readers:
    reader.start()
have_read.wait()
second.kill()
cluster.until(lambda view: not all(member["up"] for member in view["members"]))
may_end.set()
for reader in readers:
    reader.join()
refused = [key for key in keys if ends[key] == "Unavailable"]
if not refused:
    rig.missed_moment(f"no count was refused: {ends}")

second.start()
cluster.settle()
time.sleep(TTL + 2)
expired = sum(each["expired_leases"] for each in cluster.stats())
rig.squeeze(cluster.c)
lost = cluster.c.get_many(refused).count(None)
rig.verdict(
    lost > 0,
    f"{lost} of {len(refused)} values whose only read was Unavailable are gone; "
    f"{expired} leases expired",
)
