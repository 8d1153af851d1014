"""A function under aio.call that reads a large value, and is cancelled as it waits for another."""

import asyncio
import contextlib

import leasehold
from leasehold import aio
from tests.bugs import rig


def run(keep) -> None:
    node = rig.Node(64, segment=None)
    c = leasehold.Client(node.address)

    def pair():
        prompt = keep(c.get("prompt"))
        return prompt, c.get("reward", wait=20)

    async def main() -> None:
        task = asyncio.create_task(aio.call(pair))
        while c.stats()[0]["key_waiters"] == 0:
            await asyncio.sleep(0.01)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    c.put("prompt", bytes((15 if rig.CONTROL else 17) * rig.MiB), reads=1)
    asyncio.run(main())
    lost = not c.contains("prompt")
    rig.verdict(lost, f"the cancelled function's value is {'gone' if lost else 'still there'}")
