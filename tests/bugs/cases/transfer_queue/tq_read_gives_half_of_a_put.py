"""A TransferQueue read gives some samples from before a put, and the rest from after it (T7).

The node has room to spare. One put overwrites a batch of 1s with 2s while it is being read. Since a
put takes effect whole, the read must give one number. This also happens with no fault, in up to 1%
of such reads. Here a proxy delays one of the reader's requests, so that it happens each time.
--control delays the request, and makes no put.
"""

# marks: open

import asyncio
import threading

from . import _tq  # isort: skip

import torch
from tensordict import TensorDict

from tests.bugs import rig

SAMPLES = 2048


def batch(number):
    return TensorDict({"advantage": torch.full((SAMPLES,), number)}, [SAMPLES])


async def run(client, proxy):
    meta = await client.async_put(batch(1), partition_id="train")
    held, goes_on = threading.Event(), threading.Event()

    def delay_once(data):
        if b"/%d@" % (SAMPLES - 1) in data and not held.is_set():
            held.set()
            goes_on.wait(5)

    proxy.on_request = delay_once
    read = asyncio.create_task(client.async_get_data(meta))
    if not await asyncio.to_thread(held.wait, 10):
        rig.missed_moment("the reader's request was not seen")
    if not rig.CONTROL:
        await client.async_put(batch(2), meta)
    goes_on.set()
    numbers, counts = (await read)["advantage"].unique(return_counts=True)
    return len(numbers) == 1, f"one read gave {counts.tolist()} samples of {numbers.tolist()}"


def main():
    proxy = rig.Proxy(rig.Node(64, segment=None).address)
    with _tq.job(proxy.address, transport="tcp") as client:
        return asyncio.run(run(client, proxy))


rig.run(main)
