"""A batch waits for 70,000 keys. The head of 70 of them is killed, and those are then put with a
ttl of 4 s. Looks for the batch missing them while its watches at another node last.
--control kills none.
"""

import time
from concurrent import futures

from tests.bugs import rig

cluster = rig.Cluster(4, 128, **rig.LEAN)
tags = cluster.tags()
stays, goes = tags(0, 1), tags(2, 3)
keys = [f"{stays if i % 1000 else goes}{i}" for i in range(70_000)]
reader, writer = cluster.client(timeout=30, transport="tcp"), cluster.client(timeout=30)
got = futures.ThreadPoolExecutor(1).submit(reader.get_many, keys, wait=120)
rig.until(lambda: cluster.nodes[0].stats()["misses"] > 75_000, 60, "the first watches' end")
if not rig.CONTROL:
    cluster.nodes[2].kill()
writer.put(f"probe{goes}", b"x")
writer.put_many(dict.fromkeys(keys[::1000], b"brief"), ttl=4)
time.sleep(4.5)
writer.put_many(dict.fromkeys(keys, b"late"))
missed = sum(value != b"brief" for value in got.result()[::1000])
rig.verdict(missed, f"the batch missed {missed} of 70 keys that were there for 4 s")
