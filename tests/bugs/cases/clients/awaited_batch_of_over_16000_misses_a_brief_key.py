"""An awaited batch waits for 100,000 keys of one node. Its last 50 come 0.1 s apart, each with a
ttl of 0.2 s. Looks for those that it misses. --control gives them no ttl.
"""

# marks: open, racing

import asyncio

from leasehold import aio
from tests.bugs import rig

node = rig.Node(64, segment=None, **rig.FEW_THREADS)
brief, never = [f"brief/{i}" for i in range(50)], [f"never/{i}" for i in range(99_950)]


async def wait_for_all(writer, reader):
    batch = asyncio.create_task(reader.get_many(never + brief, wait=15))
    await asyncio.sleep(1)
    for key in brief:
        await asyncio.sleep(0.1)
        await writer.put(key, b"1", ttl=None if rig.CONTROL else 0.2)
    return (await batch)[len(never) :]


got = asyncio.run(wait_for_all(aio.AsyncClient(node.address), aio.AsyncClient(node.address)))
rig.verdict(None in got, f"the batch missed {got.count(None)} of {len(brief)} keys")
