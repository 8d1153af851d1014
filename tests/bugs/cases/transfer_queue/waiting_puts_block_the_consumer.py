"""32 TransferQueue puts that wait for room block the same process's gets and clears, which would
make that room.

No fault. One asyncio process has producers, which put 100 samples of 2 MiB through a node of 64
MiB, and a consumer, which reads and clears each sample that has been put. `wait` is 15 s here
(--defaults: 60 s). No put should end in Full.
--control has 24 producers instead of 100, for the same samples.
"""

# marks: cores=2

import asyncio
import sys
import time

import torch
import transfer_queue as tq
from omegaconf import OmegaConf

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig

SAMPLES = 100


async def job():
    todo, stored, failed, slowest = list(range(SAMPLES)), asyncio.Queue(), [], 0.0

    async def produce():
        while todo:
            n = todo.pop()
            try:
                await tq.async_kv_put(
                    f"s{n}", "train", {"x": torch.full((2 * rig.MiB,), n, dtype=torch.uint8)}
                )
                stored.put_nowait(n)
            except Exception as error:
                failed.append(error)
                stored.put_nowait(None)

    producers = asyncio.gather(*[produce() for _ in range(24 if rig.CONTROL else SAMPLES)])
    await asyncio.sleep(1)  # The trainer's step.
    for _ in range(SAMPLES):
        if (n := await stored.get()) is not None:
            began = time.time()
            assert int((await tq.async_kv_batch_get(f"s{n}", "train"))["x"][0][0]) == n
            await tq.async_kv_clear(f"s{n}", "train")
            slowest = max(slowest, time.time() - began)
    await producers
    return failed, slowest


def main():
    settings = {
        "addresses": rig.Node(64, segment=None).address,
        **({} if "--defaults" in sys.argv else {"wait": 15}),
    }
    with offline.ray_instance():
        tq.init(
            OmegaConf.create({"backend": {"storage_backend": "Leasehold", "Leasehold": settings}})
        )
        try:
            failed, slowest = asyncio.run(job())
        finally:
            tq.close()
    why = f" ({type(failed[0]).__name__}: {failed[0]})" if failed else ""
    return (
        not failed and slowest < 10,
        f"{len(failed)} of {SAMPLES} puts failed{why}; "
        f"the slowest get and clear of one sample took {slowest:.1f} s",
    )


rig.run(main)
