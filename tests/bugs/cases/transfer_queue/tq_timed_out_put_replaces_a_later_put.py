"""A TransferQueue put that was given up replaces the same worker's later, confirmed put (T1, T7).

A consumer's `get_meta` waits in the controller, as it does whenever samples are short. A worker's
put of 1 times out under `asyncio.wait_for`. The worker then puts 2 into the same samples, and that
returns. Reads must give 2 from then on.
--control awaits the first put to its end.
"""

# marks: open

import asyncio
import contextlib

from . import _tq  # isort: skip

import torch
from tensordict import TensorDict

from tests.bugs import rig

ROUNDS = 4


def rewards(value):
    return TensorDict({"reward": torch.full((4, 2), value)}, [4])


async def one_round(client, partition):
    meta = await client.async_put(rewards(0), partition_id=partition)
    consumer = asyncio.create_task(client.async_get_meta(["absent"], 4, partition, task_name="t"))
    await asyncio.sleep(0.3)
    with contextlib.suppress(asyncio.TimeoutError):
        await asyncio.wait_for(client.async_put(rewards(1), meta), None if rig.CONTROL else 1)
    await client.async_put(rewards(2), meta)
    await asyncio.gather(consumer, return_exceptions=True)
    await asyncio.sleep(0.3)
    return sorted({int(row[0]) for row in (await client.async_get_data(meta))["reward"].unbind()})


async def rounds(client):
    return [await one_round(client, f"p{number}") for number in range(ROUNDS)]


def main():
    with _tq.job(rig.Node(64, segment=None).address) as client:
        got = asyncio.run(rounds(client))
    lost = sum(each != [2] for each in got)
    return not lost, f"{lost} of {ROUNDS} confirmed puts of 2 were lost: the samples read as {got}"


rig.run(main)
