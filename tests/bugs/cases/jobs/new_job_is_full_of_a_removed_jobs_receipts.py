"""A job finishes its queue's items after a rolling restart, and is removed. Created again, it has
no keys, yet its limit is used up and its puts are `Full`. The control has no restart.
"""

# marks: open

from tests.bugs import rig

LIMIT, ITEMS = 2 * rig.MiB, 25_000

cluster = rig.Cluster(3, 64, **rig.LEAN)
c = cluster.c
with cluster.client(secret=c.create_job("job/", limit=LIMIT)) as old:
    queue = old.queue("job/queue")
    for _ in range(ITEMS // 100):
        queue.put_many([b"item"] * 100)
    for node in [] if rig.CONTROL else cluster.nodes:
        node.stop()
        node.start()
    cluster.settle()
    while batch := queue.take(1000, wait=2):
        batch.done()
c.remove_job("job/")

new = cluster.client(secret=c.create_job("job/", limit=LIMIT))
used = c.jobs()["job/"]["used_bytes"] / LIMIT
refused = rig.fill(new, (f"job/{n}" for n in range(1024)), bytes(rig.KiB), keep=True)
rig.verdict(
    refused, f"the new job began {used:.0%} full; of 1024 puts for half its limit, {refused} failed"
)
