"""A job, its secret or its usage does not outlast a kill of every node and the loss of etcd's data,
or one that had been removed comes back with a backup of etcd.
"""

# marks: cores=2

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(3, 64, **rig.LEAN)
c = cluster.c
c.create_job("gone/", limit=rig.MiB)
restore = cluster.etcd.back_up()
c.remove_job("gone/")
secret = c.create_job("a/", limit=4 * rig.MiB)


def leak(name):
    items = {f"a/{name}/{n}": bytes(16 * rig.KiB) for n in range(1000)}
    results = c.put_many(items, keep=True, return_exceptions=True)
    return sum(not isinstance(result, lh.Full) for result in results)


stored, seen = leak("first"), []
for lose in restore, cluster.etcd.empty:
    for node in cluster.nodes:
        node.pause()
    for node in cluster.nodes:
        node.kill()
    lose()
    for node in cluster.nodes:
        node.start(wait=False)
    cluster.settle()
    seen.append((list(c.jobs()), c.create_job("a/", limit=4 * rig.MiB) == secret))
    stored += leak(len(seen))
rig.verdict(
    seen != [(["a/"], True)] * 2 or not 200 <= stored <= 256,
    f"the jobs, and whether the secret was the same: {seen}; {stored} objects of 256 were stored",
)
