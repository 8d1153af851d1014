"""A rank's take is cancelled once it has given its vote to its `group` function, which waits for a
slow rank. Looks for a take that outlasts its cancellation. --control has no slow rank.
"""

# marks: open

import asyncio
import threading

from leasehold import aio
from tests.bugs import rig

queue = aio.AsyncClient(rig.Node(32, **rig.LEAN).address).queue("job/groups")
has_voted, other_has_come = threading.Event(), threading.Event()


def group(vote):
    has_voted.set()
    return [vote, rig.CONTROL or other_has_come.wait()]


async def main():
    await queue.put(b"item")
    task = asyncio.create_task(queue.take(wait=10, group=group))
    await asyncio.to_thread(has_voted.wait)
    task.cancel()
    _, waiting = await asyncio.wait([task], timeout=3)
    other_has_come.set()
    await asyncio.wait([task])
    return bool(waiting)


waited = asyncio.run(main())
rig.verdict(waited, f"it waited for the slow rank: {waited}")
