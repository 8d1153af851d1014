"""A queue with one copy is saved. The node that has its unnamed items is away for longer than
--rejoin-wait, so the job loads the save, as the runbook says, and finishes every item. The node
then returns on its segment. Looks for items that are delivered again though they were done.
--control: the load has `replace=True`.
"""

import tempfile

from tests.bugs import rig

from . import _values

ITEMS = 40

cluster = rig.Cluster(3, 32, rejoin_wait="2s", lease_ttl="3s", **rig.LEAN)
c, node = cluster.c, cluster.nodes[0]
queue, writer = c.queue("job/q", copies=1), cluster.client_on(0)


def take_all():
    values = []
    rig.until(lambda: not queue.stats()["taken"], 30, "the end of the unknown leases")
    while queue.stats()["ready"]:
        with queue.take(ITEMS, wait=0.2) as batch:
            values += [bytes(each) for each in batch.values]
            if not all(batch.done()):
                rig.setup_failed("an item could not be finished")
    return values


def put_on_the_node():
    queue.clear()
    writer.queue("job/q", copies=1).put_many([b"%d" % number for number in range(ITEMS)])
    cluster.settle()
    tags = {each.key[: each.key.index("}") + 1]: 0 for each in c.scan("job/")}
    return _values.held_by(node, cluster, tags) == tags


rig.until(put_on_the_node, 30, "items on their writer's node")
with tempfile.TemporaryDirectory() as folder:
    c.save("job/", folder)
    node.kill()
    if not cluster.until(lambda view: view["lost_single_partitions"]):
        rig.setup_failed("the wait did not end")
    cluster.settle()
    c.load(folder, replace=rig.CONTROL)
if len(take_all()) != ITEMS:
    rig.setup_failed("the load did not store every item")

node.start()
cluster.settle()
again = take_all()
rig.verdict(bool(again), f"{len(again)} of {ITEMS} items were delivered again after done")
