"""reads=2 objects have had one abandoned lease each, so one read makes them evictable. Under put
load a node is killed and restarted while each is read once. None may reach two more readers.
--control: there is no put load, so nothing is evicted.
"""

import itertools
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 24, lease_ttl="2s", rejoin_wait="75s", threads=2, fetch_threads=1)
writer = cluster.client(timeout=30, transport="tcp")
first, *later = (cluster.client(timeout=30, transport="tcp") for _ in range(3))
keys = [f"rollout/{i}" for i in range(1500)]
readers = Counter()


def churn(client, name):
    for n in itertools.count():
        values = {f"{name}/{n}/{i}": bytes(30000) for i in range(32)}
        with suppress(leasehold.Error):
            client.put_many(values, return_exceptions=True)
        time.sleep(0.02)


def read_once(client, share, pause=0.01):
    """Only a read whose release gave true is held against the limit."""
    for key in share:
        with suppress(leasehold.Error):
            lease = client.lease(key)
            if lease and lease.read() and lease.release():
                readers[key] += 1
        time.sleep(pause)


for name in () if rig.CONTROL else "ab":
    client = cluster.client(timeout=1, transport="tcp")
    threading.Thread(target=churn, args=(client, name), daemon=True).start()
writer.put_many(dict.fromkeys(keys, bytes(1000)), reads=2, return_exceptions=True)
for lease in writer.lease_many(keys, return_exceptions=True):
    if isinstance(lease, leasehold.Lease):
        lease.abandon()
time.sleep(3.5)

shares = [keys[i::15] for i in range(15)]
killed = random.choice(cluster.nodes)
killed.kill()
with ThreadPoolExecutor(len(shares)) as pool:
    reading = pool.map(read_once, itertools.repeat(first), shares)
    time.sleep(0.3)
    killed.start(wait=False)
    list(reading)
    time.sleep(3.5)
    for client in later:
        list(pool.map(read_once, itertools.repeat(client), shares, itertools.repeat(0)))
counts = Counter(readers.values())
rig.verdict(counts[3], f"reads=2 objects by their number of readers: {dict(counts)}")
