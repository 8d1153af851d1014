"""With 32 functions under `aio.consume`, an `AsyncClient`'s `list`, `stats`, `release_many` and
`close` neither return nor time out (A1).

No fault. The consumers run for the length of the job, as `aio.consume` allows. Another client, with
a `timeout` of 1 s, makes those calls.
--control starts 31.
"""

# marks: open

import asyncio

from leasehold import aio
from tests.bugs import rig

PATIENCE = 6


def consumer(client, number):
    while True:
        client.get(f"rollout/{number}", wait=1)


async def main():
    node = rig.Node(32)
    shared, client = node.client(), aio.AsyncClient(node.address, timeout=1)
    consumers = asyncio.gather(*(aio.consume(consumer, shared, i) for i in range(32 - rig.CONTROL)))
    await client.put("key", b"value")
    leases = await client.lease_many(["key"])
    calls = {
        "list": client.list(),
        "stats": client.stats(),
        "release_many": client.release_many(leases),
        "close": aio.AsyncClient(node.address, timeout=1).close(),
    }
    tasks = [asyncio.create_task(call, name=name) for name, call in calls.items()]
    hung = sorted(task.get_name() for task in (await asyncio.wait(tasks, timeout=PATIENCE))[1])
    consumers.cancel()
    rig.verdict(hung, f"calls that had not ended after {PATIENCE} s: {hung}")


asyncio.run(main())
