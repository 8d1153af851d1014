"""A function under aio.call has read the reads=1 objects that fill a node's last room. They have
yet to count, so its next put is `Full`. --control runs it under aio.consume.
"""

# marks: open

import asyncio

import leasehold
from leasehold import aio
from tests.bugs import rig

c = rig.Node(64, segment=None).client()
c.put("weights", bytes(44 * rig.MiB), keep=True)


def steps():
    for step in range(2):
        try:
            c.put(f"rollout/{step}", bytes(12 * rig.MiB), reads=1, wait=1)
        except leasehold.Full:
            return step
        c.get(f"rollout/{step}")
    return None


step = asyncio.run((aio.consume if rig.CONTROL else aio.call)(steps))
rig.verdict(step is not None, f"the step whose put was Full: {step}")
