"""One process of a job waits on 4,200 empty queues of its own. Another job's `take` of its empty
queue, and its first put with a `limit`, are then `Unavailable`. The control waits on 3,000.
"""

# marks: open

import time

import leasehold as lh
from tests.bugs import rig

WAITER = """
import asyncio, sys
from leasehold.aio import AsyncClient
async def main():
    clients = [AsyncClient(sys.argv[1], secret=sys.argv[2]) for _ in range(2)]
    queues = [clients[n % 2].queue(f"a/{n}") for n in range(int(sys.argv[3]))]
    await asyncio.gather(*(queue.take(wait=60) for queue in queues), return_exceptions=True)
asyncio.run(main())
"""

node = rig.Node(64, **rig.LEAN)
operator = node.client()
other = node.client(secret=operator.create_job("b/", limit=rig.MiB), timeout=2)
secret = operator.create_job("a/", limit=rig.MiB)
rig.python(WAITER, node.address, secret, 3000 if rig.CONTROL else 4200)
time.sleep(3)


def outcome(call, *arguments):
    try:
        call(*arguments)
    except lh.Error as error:
        return str(error)
    return "ok"


queue = other.queue("b/queue", limit=rig.MiB)
take, put = outcome(queue.take), outcome(queue.put, b"item")
rig.verdict({take, put} != {"ok"}, f"the other job's take: {take}; its put: {put}")
