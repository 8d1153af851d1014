"""Cancelling `aio.call(f)` does nothing while f's calls are quick, so wait_for and Ctrl-C hang.

f is a producer that puts in a loop, here for 5 s. It is cancelled after 0.2 s. In the control
its puts have to wait for room, and then the cancellation ends it.
"""

import asyncio
import time

import leasehold as lh
from leasehold import aio
from tests.bugs import rig

node = rig.Node(64, segment=None)
c = lh.Client(node.address)
puts = 0


def produce():
    global puts
    end = time.time() + 5
    while time.time() < end:
        c.put(f"rollout/{puts}", bytes(100_000), keep=rig.CONTROL, wait=5)
        puts += 1


async def main():
    task = asyncio.ensure_future(aio.call(produce))
    await asyncio.sleep(0.2)
    task.cancel()
    began, before = time.time(), puts
    await asyncio.wait([task])
    return time.time() - began, puts - before


took, more = asyncio.run(main())
rig.verdict(took > 1, f"the cancelled call ended {took:.2f} s later, after {more} more puts")
