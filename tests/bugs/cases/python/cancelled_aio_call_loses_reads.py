"""A function under `aio.call` gets two reads=1 keys, and times out while it waits for the second.
The first key's value reaches nobody, and is gone. --control: the function gets both in one
batch.
"""

import asyncio

import leasehold as lh
from leasehold import aio
from tests.bugs import rig

node, KEYS = rig.Node(32), 10
c = lh.Client(node.address)


def pair(i):
    if rig.CONTROL:
        return c.get_many([f"prompt/{i}", f"reward/{i}"], wait=5)
    return c.get(f"prompt/{i}"), c.get(f"reward/{i}", wait=5)


async def main():
    for i in range(KEYS):
        try:
            await asyncio.wait_for(aio.call(pair, i), 0.2)
            rig.setup_failed("the call did not time out")
        except asyncio.TimeoutError:
            pass


expected = {f"prompt/{i}": rig.value(f"{i}") for i in range(KEYS)}
c.put_many(expected, reads=1)
asyncio.run(main())
counts = rig.tally(c, expected)
rig.verdict(
    "missing" in counts,
    f"{counts.get('missing', 0)} of {KEYS} values were used up by cancelled calls",
)
