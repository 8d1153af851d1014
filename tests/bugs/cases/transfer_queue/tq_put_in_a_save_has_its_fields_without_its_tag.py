"""An overwrite that times out during a save keeps its new fields and the old tag.

The manual says that overwrites wait for a save to end, and that a put is whole or absent.
--control has no save under way.
"""

import asyncio
import contextlib

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

from tests.bugs import rig


async def put(step):
    call = tq.async_kv_put("a", "train", {"step": torch.tensor(step)}, tag={"step": step})
    with contextlib.suppress(asyncio.TimeoutError):
        await asyncio.wait_for(call, 1.5)


def main():
    folder = rig.folder()
    with _tq.job(rig.Node(32).address) as client:
        tq.kv_put("a", "train", {"step": torch.tensor(1)}, tag={"step": 1})
        if not rig.CONTROL:
            client.save_controller_checkpoint(f"{folder}/controller.pkl")
        asyncio.run(put(2))
        if not rig.CONTROL:
            client.save_storage_checkpoint(folder)
        field = tq.kv_batch_get("a", "train")["step"].item()
        tag = tq.kv_list("train")["train"]["a"]["step"]
    return field == tag, f"the sample has the fields of put {field}, and the tag of put {tag}"


rig.run(main)
