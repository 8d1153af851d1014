"""TransferQueue puts that wait for room hold it from each other, until they are `Full` (T3, T7).

No fault. Twelve workers each put a batch of an eighth of the node, while older samples fill it.
Those are cleared, and so is each new batch as soon as it is stored. So every put should succeed
well within its `wait`.
--control lets the workers put one at a time.
"""

# marks: open

import asyncio
import time
from collections import Counter

from . import _tq  # isort: skip

import torch
from tensordict import TensorDict

from tests.bugs import rig

WORKERS, NODE_MIB, WAIT = 12, 64, 15


def batch(mib):
    return TensorDict({"tokens": torch.ones(mib * 4, 256 * rig.KiB, dtype=torch.uint8)}, [mib * 4])


async def run(client):
    turns, ended = asyncio.Semaphore(1 if rig.CONTROL else WORKERS), []

    async def worker():
        async with turns:
            try:
                await client.async_clear_samples(await client.async_put(batch(8), None, "train"))
            finally:
                ended.append(time.monotonic())

    backlog = await client.async_put(batch(NODE_MIB - 4), None, "train")
    workers = asyncio.gather(*(worker() for _ in range(WORKERS)), return_exceptions=True)
    await asyncio.sleep(2)
    for chunk in backlog.chunk(30):
        await client.async_clear_samples(chunk)
        await asyncio.sleep(0.02)
    cleared = time.monotonic()
    kinds = Counter(type(each).__name__ if each else "stored" for each in await workers)
    return set(kinds) == {"stored"}, f"{dict(kinds)}, {max(ended) - cleared:.1f} s after the clears"


def main():
    with _tq.job(rig.Node(NODE_MIB, segment=None).address, wait=WAIT) as client:
        return asyncio.run(run(client))


rig.run(main)
