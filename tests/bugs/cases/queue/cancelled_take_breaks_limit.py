"""A cancelled asyncio take has its client avoid the nodes that had yet to answer. Its puts
then pass over the node that holds a queue's limit. --control cancels nothing.
"""

import asyncio
import contextlib
import time

import leasehold
from leasehold import aio
from tests.bugs import rig

LIMIT, ITEM = rig.MiB, bytes(100_000)
MOMENTS = 300
FAULT = 0.2  # A node that is silent for so many seconds is rightly passed over.
cluster = rig.Cluster(5, 32, **rig.LEAN)


class Trial:
    """A client that avoids no node yet, and queues whose limits are on different nodes."""

    def __init__(self):
        self.client = aio.AsyncClient(cluster.addresses, transport="tcp")
        self.other = self.client.queue("other")
        self.stored = {self.client.queue(f"rollouts{i}", limit=LIMIT): 0 for i in range(10)}
        self.stalled = False

    @contextlib.contextmanager
    def timed(self):
        began = time.monotonic()
        try:
            yield
        finally:
            self.stalled |= time.monotonic() - began >= FAULT

    async def cancel_a_take(self, moment):
        began = time.monotonic()
        with self.timed():
            await self.other.take()
        now = time.monotonic()
        with self.timed(), contextlib.suppress(asyncio.CancelledError):
            take = asyncio.create_task(self.other.take())
            while time.monotonic() < now + (now - began) * moment / MOMENTS:
                await asyncio.sleep(0)
            cancelled = not rig.CONTROL and take.cancel()
            await take
        return cancelled

    async def fill(self):
        for queue in self.stored:
            with contextlib.suppress(leasehold.Full):
                while not self.stalled:
                    with self.timed():
                        await queue.put(ITEM)
                    self.stored[queue] += 0 if self.stalled else len(ITEM)


async def main():
    trial, moment, cancelled, most = Trial(), 0, 0, 0
    while moment < MOMENTS:
        cancelled += await trial.cancel_a_take(moment)
        await trial.fill()
        most = max(most, *trial.stored.values())
        if trial.stalled:
            rig.say(f"a call stalled, so moment {moment} is tried again")
            for queue in trial.stored:
                await queue.clear()
            trial = Trial()
        else:
            moment += 1
    rig.verdict(most > LIMIT, f"{most / LIMIT:.2f} times the limit, after {cancelled} cancels")


asyncio.run(main())
