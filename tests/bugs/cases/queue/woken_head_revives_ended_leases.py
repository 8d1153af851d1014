"""A paused head wakes after its failover, and passes on leases that have since ended. The new head
believes them. Items that a cancelled take had handed back are hidden for the rest of the TTL, and
the delivery counts again: with max_deliveries=1 they are set aside, though no caller saw them.
--control: the take is cancelled before the pause.
"""

import asyncio
import time

from leasehold.aio import AsyncClient
from tests.bugs import rig

cluster = rig.Cluster(3, 32, lease_ttl="15s", **rig.FEW_THREADS)
queue = cluster.client_on(0).queue("job/rollouts", max_deliveries=1)
for _ in range(50):
    queue.put(b"item")
head = cluster.nodes[0]


def fail_over():
    head.pause()
    time.sleep(5)


async def cancel_a_take():
    taker = AsyncClient(cluster.addresses).queue("job/rollouts", max_deliveries=1)
    take = asyncio.ensure_future(taker.take(64, at_least=64, wait=60))
    await asyncio.sleep(1)
    if queue.stats()["taken"] != 50:
        rig.setup_failed("the take did not gather the items")
    if not rig.CONTROL:
        fail_over()
    if take.done():
        rig.missed_moment("the take ended by itself")
    take.cancel()
    await asyncio.sleep(2)


asyncio.run(cancel_a_take())
if rig.CONTROL:
    fail_over()
rig.say("after the cancel:", cluster.client_on(1).queue("job/rollouts").stats())
head.resume()
cluster.settle()
time.sleep(1)
hidden = queue.stats()["taken"]
rig.until(lambda: queue.stats()["taken"] == 0, 20)
aside = queue.stats()["set_aside"]
rig.verdict(
    hidden or aside, f"of 50 items that no caller saw, {hidden} were hidden and {aside} set aside"
)
