"""A node with named items of one copy is away for longer than --rejoin-wait. Half of the names are
used again, and the new items are finished or left with one part. The node then returns on its
segment. Looks for an old item that is not back, and for one that is though its name was used again.
"""

from tests.bugs import rig

ITEMS, PARTS = 120, ["prompt", "answer"]

cluster = rig.Cluster(3, 32, rejoin_wait="2s", lease_ttl="5s", **rig.LEAN)
node = cluster.nodes[0]
queues = {
    None: cluster.c.queue("job/plain", copies=1),
    "train": cluster.c.queue("job/read", copies=1, readers=["train"]),
}
names = [f"item{number}" for number in range(ITEMS)]


def put(queue, name, value, parts=PARTS):
    for part in parts:
        queue.put(value, item=name, part=part, parts=len(PARTS))


def take_all(reader):
    queue, items = queues[reader], []
    rig.until(lambda: not queue.stats()["taken"], 30, "the end of the unknown leases")
    while queue.stats()["ready"]:
        with queue.take(ITEMS, reader=reader, wait=0.2) as batch:
            for name, parts in zip(batch.names, batch.values, strict=True):
                items.append((name, {bytes(value) for value in parts.values()}))
            batch.done()
    return items


for queue in queues.values():
    for name in names:
        put(queue, name, b"old")
cluster.settle()
node.kill()
if not cluster.until(lambda view: view["lost_single_partitions"]):
    rig.setup_failed("the wait did not end")
cluster.settle()

expected = {}
for reader, queue in queues.items():
    absent = sorted(set(names) - {name for name, _ in take_all(reader)})
    if len(absent) < 9:
        rig.setup_failed("the node had too few items")
    finished, begun, untouched = absent[0::3], absent[1::3], absent[2::3]
    for name in finished:
        put(queue, name, b"new")
    if sorted(name for name, _ in take_all(reader)) != finished:
        rig.setup_failed("the names could not be used again")
    for name in begun:
        put(queue, name, b"new", PARTS[:1])
    expected[reader] = (begun, untouched)

node.start()
cluster.settle()
wrong = {}
for reader, (begun, untouched) in expected.items():
    returned = sorted(take_all(reader))
    for name in begun:
        put(queues[reader], name, b"new", PARTS[1:])
    completed = sorted(take_all(reader))
    if returned != [(name, {b"old"}) for name in untouched]:
        wrong[reader, "returned"] = returned
    if completed != [(name, {b"new"}) for name in begun]:
        wrong[reader, "completed"] = completed
rig.verdict(bool(wrong), f"{wrong}")
