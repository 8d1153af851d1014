"""A node with named items of one copy is away for longer than --rejoin-wait. A sampler reserves
the lost names again, for a later step, and is told to go ahead. The node returns before the new
items are put. Looks for old items that come back, and new puts that are turned down for them.
--control: the new items are put before the node returns.
"""

from tests.bugs import rig

ITEMS = 60

cluster = rig.Cluster(3, 32, rejoin_wait="2s", lease_ttl="3s", **rig.LEAN)
queue, node = cluster.c.queue("job/q", copies=1), cluster.nodes[0]
names = [f"item{number}" for number in range(ITEMS)]


def take_all():
    items = {}
    rig.until(lambda: not queue.stats()["taken"], 30, "the end of the unknown leases")
    while queue.stats()["ready"]:
        with queue.take(ITEMS, wait=0.2) as batch:
            items |= dict(zip(batch.names, batch.steps, strict=True))
            batch.done()
    return items


def put_again():
    return sum(bool(queue.put(b"new", item=name, step=9)) for name in lost)


queue.put_many([b"old"] * ITEMS, item=names, step=1)
cluster.settle()
node.kill()
if not cluster.until(lambda view: view["lost_single_partitions"]):
    rig.setup_failed("the wait did not end")
cluster.settle()
lost = sorted(set(names) - set(take_all()))
reservations = [queue.reserve(name, step=9) for name in lost]
if not lost or not all(reservations):
    rig.setup_failed("the lost names could not be reserved")

stored = put_again() if rig.CONTROL else 0
node.start()
cluster.settle()
stored += 0 if rig.CONTROL else put_again()
steps = sorted(take_all().values())
rig.verdict(steps != [9] * len(lost), f"{stored} of {len(lost)} puts stored; steps taken: {steps}")
