"""A taker holds named items of one copy while their node is away for longer than --rejoin-wait.
Its `done` raises nothing, and says that they are gone. The node then returns on its segment. Looks
for items that are delivered again.
--control: the items have no names.
"""

from tests.bugs import rig

ITEMS = 60

cluster = rig.Cluster(3, 32, rejoin_wait="2s", lease_ttl="3s", **rig.LEAN)
node = cluster.nodes[0]
queue = cluster.client_on(0).queue("job/q", copies=1)
names = {} if rig.CONTROL else {"item": [f"item{number}" for number in range(ITEMS)]}
queue.put_many([b"x"] * ITEMS, **names)
cluster.settle()

with queue.take(ITEMS, at_least=ITEMS, wait=20) as batch:
    if len(batch.values) != ITEMS:
        rig.setup_failed("the take was short")
    node.kill()
    if not cluster.until(lambda view: view["lost_single_partitions"]):
        rig.setup_failed("the wait did not end")
    cluster.settle()
    gone = batch.done().count(False)
if not gone:
    rig.setup_failed("the node had no items")

node.start()
cluster.settle()
rig.until(lambda: not queue.stats()["taken"], 30, "the end of the unknown leases")
again = queue.take(ITEMS, at_least=ITEMS, wait=2)
rig.verdict(bool(again), f"done said that {gone} were gone; {len(again)} were delivered again")
