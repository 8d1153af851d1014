"""Each cancelled asyncio put sends the client's other waiting puts to the back of the queue for
room.

No fault. A full node is drained at 5 rollouts a second, and 8 samplers wait for room, so a put's
turn comes in about 2 s. One coroutine puts under `asyncio.wait_for(..., 0.5)`. Another's
`put(wait=10)` is never served, while about 50 later puts are. In the control the first coroutine
cancels nothing.
"""

import asyncio
import contextlib
import threading
import time

import leasehold as lh
from leasehold import aio
from tests.bugs import rig

rollout = bytes(4 << 20)


async def trial():
    node = rig.Node(64, segment=None)
    c = lh.Client(node.address)
    c.put_many({f"r/{i}": rollout for i in range(16)}, reads=1)
    stop, served = threading.Event(), []

    def consumer():
        while not stop.wait(0.2):
            c.get_many([each.key for each in c.list("r/", 0, 1).objects])

    def sampler(number):
        with lh.Client(node.address) as own:
            while not stop.is_set():
                with contextlib.suppress(lh.Full):
                    served.append(own.put(f"r/{number}/{time.time()}", rollout, reads=1, wait=3))

    async def impatient():
        while not stop.is_set():
            with contextlib.suppress(asyncio.TimeoutError, lh.Full):
                await asyncio.wait_for(
                    a.put(f"r/{time.time()}", rollout, reads=1, wait=3),
                    None if rig.CONTROL else 0.5,
                )

    threads = [
        threading.Thread(target=consumer),
        *[threading.Thread(target=sampler, args=(i,)) for i in range(8)],
    ]
    for thread in threads:
        thread.start()
    a = aio.AsyncClient(node.address)
    other = asyncio.ensure_future(impatient())
    await asyncio.sleep(0.3)
    began, before = time.time(), len(served)
    [result] = await a.put_many({"r/patient": rollout}, reads=1, wait=10, return_exceptions=True)
    starved = isinstance(result, lh.Error)
    print(
        f"{type(result).__name__ if starved else 'stored'} after {time.time() - began:.1f} s, "
        f"in which {len(served) - before} other puts were served"
    )
    stop.set()
    await other
    for thread in threads:
        thread.join()
    node.kill()
    return starved


starved = sum(asyncio.run(trial()) for _ in range(3))
rig.verdict(starved, f"{starved} of 3 waiting puts were starved")
