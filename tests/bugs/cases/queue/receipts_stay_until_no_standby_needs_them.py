"""Items whose confirmation was lost leave receipts when they are done after a failover. clear()
must spare those, and they must go by themselves once they are old. --control: nothing is lost and
no node fails, so there are no receipts.
"""

from tests.bugs import rig
from tests.bugs.rig.clocks import Clock

from ._unconfirmed import behind_a_relay

clock = Clock()
cluster = rig.Cluster(3, 32, clock=clock, each=lambda _: behind_a_relay(), **rig.FEW_THREADS)
client = cluster.client_on(0, transport="tcp")
queue = client.queue("job/rollouts")
for number in range(50):
    queue.put(b"%d" % number)
if not rig.CONTROL:
    cluster.nodes[0].kill()
    cluster.nodes[0].start()
    cluster.settle()


def objects():
    return sum(node.stats()["objects"] for node in cluster.nodes)


with queue.take(50, at_least=50, wait=10) as batch:
    if sum(batch.done()) != 50:
        rig.setup_failed("the items were not done")
queue.clear()
spared, listed = objects(), len(client.list("job/")[0])
clock.step(700)
rig.until(lambda: objects() == 0, 15)
rig.verdict(
    listed or objects() or (spared == 0) != rig.CONTROL,
    f"clear() left {spared} objects, and {listed} were listed; {objects()} outlast their time",
)
