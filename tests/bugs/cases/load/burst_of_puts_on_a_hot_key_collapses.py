"""No fault. 240 clients each await 64 small puts of one key, while they read it in a loop. The head
queues 4,096 and turns the rest back, and so few then get through that most are `Unavailable` at
their timeout. --control gives each put its own key, in the same group.
"""

# marks: open

import asyncio
import json
from collections import Counter

from leasehold import aio
from tests.bugs import rig


async def race(addresses, process):
    clients = [aio.AsyncClient(addresses, transport="tcp") for _ in range(60)]

    async def read(client):
        while not puts.done():
            await asyncio.gather(client.get("{hot}"), return_exceptions=True)

    keys = (f"{{hot}}{process}/{i}" if rig.CONTROL else "{hot}" for i in range(60 * 64))
    calls = (clients[i % 60].put(key, b"step", keep=True) for i, key in enumerate(keys))
    puts = asyncio.gather(*calls, return_exceptions=True)
    await asyncio.gather(*map(read, clients * 2))
    print(json.dumps(rig.tally_results(await puts)), flush=True)


def main():
    cluster = rig.Cluster(6, 64, **rig.FEW_THREADS)
    cluster.c.put("{hot}", b"step", keep=True)
    racers = [rig.role("race", cluster.addresses, number) for number in range(4)]
    results = sum((Counter(json.loads(rig.hear(each, 90))) for each in racers), Counter())
    return set(results) == {"ok"}, f"the puts gave {dict(results)}"


rig.run(main, {"race": lambda *arguments: asyncio.run(race(*arguments))})
