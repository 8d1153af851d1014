"""Plain objects fill the nodes, which have evicted. In a rolling restart, a job lists, removes and
misses other keys all the time. Objects that it never asked for are lost, though nothing is put.
--control runs no job.
"""

import itertools
import threading

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
keys = [f"plain/{i}" for i in range(12000)]
rig.fill(cluster.c, keys, bytes(8192), batch=100)
there = [key for key, found in zip(keys, cluster.c.contains_many(keys), strict=True) if found]
client, steps, over = cluster.client(timeout=30), itertools.count(), threading.Event()


def step():
    if rig.CONTROL:
        return
    prefix = f"other/{next(steps)}/"
    client.list(prefix)
    client.remove_prefix(f"{prefix}old/")
    client.contains_many([f"{prefix}{i}" for i in range(2000)])


def job():
    while not over.wait(0.01):
        step()


thread = threading.Thread(target=job)
thread.start()
for node in cluster.nodes:
    node.stop()
    step()
    node.start()
cluster.settle()
over.set()
thread.join()
gone = cluster.c.contains_many(there).count(False)
rig.verdict(gone, f"{gone} of {len(there)} readable objects were gone after a rolling restart")
