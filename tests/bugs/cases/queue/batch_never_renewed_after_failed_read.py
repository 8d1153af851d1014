"""A waiting take whose first item could not be read later returns a batch that is never renewed.

One node, no fault. An asyncio trainer has a take in flight while its loop is busy for 0.6 s. An
item with ttl=0.3 is granted, and expires before it is read. The take goes on waiting. A third of
the lease TTL later, the real items come. The trainer holds them, alive and well, and a second
taker is given them all.
--control: the same, but the short-lived item is never put. --default-ttl: with the 30 s lease
TTL (about 50 s).
"""

import asyncio
import sys
import time

import leasehold as lh
from leasehold.aio import AsyncClient
from tests.bugs import rig

TTL = 30 if "--default-ttl" in sys.argv else 3
node = rig.Node(64, lease_ttl=f"{TTL}s", threads=2)
other = lh.Client(node.address).queue("job/rollouts")


async def main():
    queue = AsyncClient(node.address).queue("job/rollouts")
    taking = asyncio.create_task(queue.take(8, wait=60))
    await asyncio.sleep(0.3)
    if not rig.CONTROL:
        other.put(b"short-lived", ttl=0.3)
    time.sleep(0.6)  # The loop is busy, as in a training step.
    await asyncio.sleep(TTL / 3 + 0.5)
    if taking.done():
        rig.setup_failed(f"the take ended early with {taking.result().values}")
    other.put_many([b"rollout %d" % i for i in range(8)])
    batch = await taking
    rig.say("the first taker holds", len(batch), "items")
    began = time.monotonic()
    second = await asyncio.to_thread(other.take, 8, wait=TTL * 1.2 + 2)
    both = set(batch.keys) & set(second.keys)
    rig.say(f"after {time.monotonic() - began:.1f} s the second taker has {len(second)}")
    rig.verdict(both, f"{len(both)} of {len(batch)} items held by two live takers")


asyncio.run(main())
