"""A get that is in flight while its event loop is busy for a lease TTL fails, and its unread object
is evicted.

No fault. A trainer prefetches 20 `reads=1` rollouts of 27 KB with asyncio, and runs a 3 s
training step on the loop (lease TTL 2 s, timeout 0.7 s; --defaults makes those 45 s, 30 s and 10
s). Samplers keep the node full. Each get has its lease, and waits for the loop to allocate its
buffer. Nothing renews the lease. In the control the step takes 1 s (15 s), which is still longer
than the timeout.
"""

import asyncio
import sys
import threading
import time

import leasehold as lh
from leasehold import aio
from tests.bugs import rig

SCALE = 15 if "--defaults" in sys.argv else 1
node = rig.Node(64, lease_ttl="2s" if SCALE == 1 else None, segment=None)
keys = [f"rollout/{i}" for i in range(20)]
rollout = bytes(27_000)
c = lh.Client(node.address)
c.put_many(dict.fromkeys(keys, rollout), reads=1)
stop = threading.Event()


def sampler():
    number = 0
    while not stop.is_set():
        try:
            c.put(f"later/{number}", rollout, reads=1, wait=0.2)
            number += 1
        except lh.Full:
            pass


async def trainer():
    async with aio.AsyncClient(node.address, timeout=10 * SCALE / 15) as a:
        prefetch = asyncio.gather(*map(a.get, keys), return_exceptions=True)
        await asyncio.sleep(0)
        time.sleep((1 if rig.CONTROL else 3) * SCALE)  # The training step.
        first = await prefetch
        for result in {repr(each) for each in first if each != rollout}:
            print("the prefetch gave", result)
        await asyncio.sleep(SCALE / 5)
        return [
            value if value == rollout else await a.get(key)
            for key, value in zip(keys, first, strict=False)
        ], first


thread = threading.Thread(target=sampler)
thread.start()
try:
    values, first = asyncio.run(trainer())
finally:
    stop.set()
    thread.join()
failed, lost = sum(each != rollout for each in first), values.count(None)
rig.verdict(
    failed or lost,
    f"{failed} of 20 gets failed on a healthy node, "
    f"and {lost} of 20 reads=1 rollouts are gone without ever being read",
)
