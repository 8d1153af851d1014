"""A reader's own link has 24 Mbit/s, and the nodes' links are free. It awaits 36 gets of 400 KB,
which need 5 s in all. Each gives up a reply that is on its way and asks again, so they fill the
link with repeats, and most are Unavailable. --control: the values have 530 KB, so they are fetched,
and do not come with their grants.
"""

import asyncio
import ctypes
import os
import time

from leasehold import aio
from tests.bugs import rig

from ..cluster._machines import Machines, sh

cluster = Machines(3, 64, suspect_after="2s", **rig.LEAN)
keys = [f"rollout/{i}" for i in range(36)]
cluster.c.put_many(dict.fromkeys(keys, bytes(530_000 if rig.CONTROL else 400_000)), keep=True)
keeper = cluster.machine()[0].split()[2]
sh("tc qdisc add dev v4 root tbf rate 24mbit burst 70k latency 50ms")
ctypes.CDLL(None).setns(os.open(f"/proc/{keeper}/ns/net", os.O_RDONLY), 0)


async def read_all():
    async with aio.AsyncClient(cluster.addresses, transport="tcp") as client:
        await client.contains_many(keys)

        async def get(number):
            await asyncio.sleep(number * 0.02)
            return await client.get(keys[number])

        return await asyncio.gather(*map(get, range(len(keys))), return_exceptions=True)


began = time.monotonic()
results = asyncio.run(read_all())
rig.say({str(each) for each in results if isinstance(each, Exception)})
counts = rig.tally_results(results)
rig.verdict(counts["ok"] < len(keys), f"{dict(counts)} after {time.monotonic() - began:.0f} s")
