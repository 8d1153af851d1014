"""A queue with readers names its items itself. With one copy, it must not choose a node that it
knows to be down, and each reader must get every item.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 32, rejoin_wait="10m", **rig.LEAN)
cluster.c.queue("job/first", copies=1).put(b"x")
cluster.nodes[0].kill()
rig.until(lambda: cluster.c.list("job/").partial, 40, "the client's news of the failure")
queue = cluster.c.queue("job/q", readers=["a", "b"], copies=1)
items = [b"%02d" % number for number in range(40)]
failed = [each for each in queue.put_many(items, return_exceptions=True) if each is not None]
seen = {"put": not failed}
for reader in () if failed else ("a", "b"):
    with queue.take(len(items), reader=reader, wait=20) as batch:
        seen[reader] = sorted(bytes(item) for item in batch.values) == items
rig.verdict(not all(seen.values()), f"{seen}, {failed[:1]}")
