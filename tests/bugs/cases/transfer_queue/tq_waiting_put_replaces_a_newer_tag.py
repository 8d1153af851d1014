"""A kv_put with no tag waits for room, and a later kv_put gives its key a new tag. Looks for the
old tag once both have returned. --control leaves room, so that the first does not wait.
"""

import asyncio

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

from tests.bugs import rig


async def put_both(c):
    await tq.async_kv_put("a", "train", {"x": torch.tensor(0)}, tag={"step": 0})
    if not rig.CONTROL:
        rig.fill(c, (f"fill/{n}" for n in range(32)), bytes(rig.MiB), keep=True)
    large = {"y": torch.zeros(4 * rig.MiB, dtype=torch.uint8)}
    first = asyncio.create_task(tq.async_kv_put("a", "train", large))
    await asyncio.wait([first], timeout=None if rig.CONTROL else 3)
    await tq.async_kv_put("a", "train", tag={"step": 1})
    c.remove_prefix("fill/")
    await first
    return (await tq.async_kv_list("train"))["train"]["a"]


def main():
    node = rig.Node(32, **rig.FEW_THREADS)
    with _tq.job(node.address):
        tag = asyncio.run(put_both(node.client()))
    return tag == {"step": 1}, f"the tag is {tag}"


rig.run(main)
