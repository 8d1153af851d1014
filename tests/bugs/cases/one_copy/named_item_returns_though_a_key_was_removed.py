"""A node with named items of one copy is away for longer than --rejoin-wait. One key of each item
is removed, which is how a whole item is removed: its own, or that of a part. The node returns on
its segment. Looks for items that are delivered, and for keys that are left.
--control: the keys are removed once the node is back.
"""

from tests.bugs import rig

ITEMS = 40

cluster = rig.Cluster(3, 32, rejoin_wait="2s", lease_ttl="3s", **rig.LEAN)
c, node = cluster.c, cluster.nodes[0]
queues = {ending: c.queue(f"job/{ending}", copies=1) for ending in ("FF", "x~")}
for queue in queues.values():
    for part in "xy":
        queue.put_many([b"v"] * ITEMS, item=[f"n{i}" for i in range(ITEMS)], part=part, parts=2)
keys = [each.key for end in queues for each in c.scan(f"job/{end}/") if each.key.endswith(end)]
cluster.settle()

node.kill()
if not cluster.until(lambda view: view["lost_single_partitions"]):
    rig.setup_failed("the wait did not end")
cluster.settle()
if not rig.CONTROL:
    c.remove_many(keys)
node.start()
cluster.settle()
if rig.CONTROL:
    c.remove_many(keys)

rig.until(lambda: not any(q.stats()["taken"] for q in queues.values()), 30, "the end of leases")
delivered = sum(len(queue.take(ITEMS, wait=2)) for queue in queues.values())
rig.until(lambda: not list(c.scan("job/x~/")), 10)
left = len(list(c.scan("job/x~/")))
rig.verdict(bool(delivered or left), f"{delivered} removed items delivered; {left} parts are left")
