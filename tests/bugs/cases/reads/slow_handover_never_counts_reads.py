"""A value that is handed over more than a lease TTL after its lookup is never counted, and is
delivered twice.

No fault. Objects have reads=1, and the lease TTL is 2 s (30 s with --defaults, where all times
are 15 times as long). The user's own work takes 3 s: in a `decode=` function, in the function
given to `aio.call`, or on the event loop while a get is in flight. In the control it takes 0.5
s.
"""

import asyncio
import concurrent.futures
import sys
import time

import leasehold as lh
from leasehold import aio
from tests.bugs import rig

SCALE = 15 if "--defaults" in sys.argv else 1
WORK = (0.5 if rig.CONTROL else 3) * SCALE
node = rig.Node(64, lease_ttl="2s" if SCALE == 1 else None, segment=None)


def by_decode(c, keys):
    return c.get_many(keys, decode=lambda value: time.sleep(WORK / len(keys)) or value)


def by_aio_call(c, keys):
    def step():
        values = c.get_many(keys)
        time.sleep(WORK)
        return values

    return asyncio.run(aio.call(step))


def by_busy_loop(c, keys):
    async def main():
        a = aio.AsyncClient(node.address)
        prefetch = asyncio.gather(*map(a.get, keys))
        await asyncio.sleep(0)
        time.sleep(WORK)
        return await prefetch

    return asyncio.run(main())


def trial(way):
    c = lh.Client(node.address)
    keys = [f"{way.__name__}/{i}" for i in range(100)]
    c.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
    if way(c, keys) != [b"rollout"] * 100:
        rig.setup_failed(f"{way.__name__} did not get its values")
    time.sleep(0.5)
    twice = sum(value is not None for value in c.get_many(keys))
    print(f"{way.__name__}: {twice} of 100 were delivered again")
    return twice


with concurrent.futures.ThreadPoolExecutor() as pool:
    twice = sum(pool.map(trial, (by_decode, by_aio_call, by_busy_loop)))
rig.verdict(twice, f"{twice} of 300 reads=1 objects were delivered twice")
