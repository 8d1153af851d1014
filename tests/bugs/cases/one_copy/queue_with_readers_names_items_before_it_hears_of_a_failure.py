"""A node dies just before puts to queues with readers and one copy, whose clients still have the
old map. Looks for items that fail for having been named for that node, or that are stored twice.
"""

from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

cluster = rig.Cluster(3, 32, rejoin_wait="10m", **rig.LEAN)
cluster.c.queue("job/first", copies=1).put(b"x")
queues = [
    cluster.client(timeout=30).queue(f"job/{n}", readers=["a"], copies=1, **bounds)
    for n, bounds in enumerate([{}, {"limit": rig.MiB}, {"max_items": 100}])
]
for queue in queues:
    queue.take(reader="a")
cluster.nodes[0].kill()
items = [b"%02d" % number for number in range(40)]
with ThreadPoolExecutor() as pool:
    puts = pool.map(lambda queue: queue.put_many(items, return_exceptions=True), queues)
    failed = [[each for each in results if each is not None] for results in puts]
rig.say(failed)
batches = [
    queue.take(100, at_least=40, reader="a", wait=0 if any(failed) else 20) for queue in queues
]
exact = [sorted(map(bytes, batch.values)) == items for batch in batches]
rig.verdict(any(failed) or not all(exact), f"{list(map(len, failed))} failed. Exact: {exact}")
