"""A cancelled function under `aio.call` loses `reads=1` values that it still has.

No fault. It reads each into a fresh PyTorch tensor, by `allocate=`, and keeps what `decode=` makes
of that. --control allocates a NumPy array instead. --scratch gives slices of one scratch buffer.
"""

import asyncio
import contextlib
import pickle
import sys
import time

import numpy as np
import torch

from leasehold import aio
from tests.bugs import rig

KEYS = [f"r{i}" for i in range(60)]
SCRATCH = memoryview(bytearray(2 * rig.MiB))


def allocate(size):
    if rig.CONTROL:
        return np.empty(size, np.uint8)
    return SCRATCH[:size] if "--scratch" in sys.argv else torch.empty(size, dtype=torch.uint8)


def decode(buffer):
    return pickle.loads(np.asarray(buffer))


def collect(c, has_read):
    values = []
    for key in KEYS:
        values += c.get_many([key], allocate=allocate, decode=decode)
    has_read()
    c.get("late", wait=20)
    return values


async def main():
    c, read, loop = rig.Node(128).client(), asyncio.Event(), asyncio.get_running_loop()
    c.put_many(dict.fromkeys(KEYS, pickle.dumps({"tokens": bytes(rig.MiB)})), reads=1)
    task = asyncio.create_task(aio.call(collect, c, lambda: loop.call_soon_threadsafe(read.set)))
    await read.wait()
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task
    time.sleep(0.1)
    lost = sum(not c.contains(key) for key in KEYS)
    return not lost, f"{lost} of {len(KEYS)} values reached nobody, and are gone"


rig.run(lambda: asyncio.run(main()))
