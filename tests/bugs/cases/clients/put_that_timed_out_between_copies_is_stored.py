"""A put whose `timeout` ends while its head waits for the other copy raises, and is stored.
--control gives it time.
"""

# marks: open, racing, cores=2

import threading

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(2, 32, **rig.LEAN)
keys = [f"k{i}" for i in range(20)]
client = cluster.client(timeout=10 if rig.CONTROL else 0.2)
cluster.c.put_many(dict.fromkeys(keys, b"old"))
rig.until(lambda: client.put_many(dict.fromkeys(keys, b"old")), 10, "a first put")
cluster.nodes[1].pause()
threading.Timer(0.6, cluster.nodes[1].resume).start()
results = client.put_many(dict.fromkeys(keys, b"new"), return_exceptions=True)
failed = [key for key, r in zip(keys, results, strict=True) if isinstance(r, leasehold.Unavailable)]
stored = cluster.c.get_many(failed).count(b"new")
rig.verdict(stored, f"{stored} of the {len(failed)} puts that raised were stored")
