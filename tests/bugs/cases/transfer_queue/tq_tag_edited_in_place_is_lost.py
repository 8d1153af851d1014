"""A worker retrieves a key's metadata, appends to a list in its tag, and sets the metadata.
Looks for the old tag afterwards. --control uses TransferQueue's own backend.
"""

import asyncio

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

from bench.python import offline
from tests.bugs import rig


async def edit():
    await tq.async_kv_put("a", "train", {"x": torch.tensor(0)}, tag={"scores": [1]})
    client = tq.get_client()
    meta = await client.async_kv_retrieve_meta(["a"], "train")
    meta.custom_meta[0]["scores"].append(2)
    await client.async_set_custom_meta(meta)
    return (await tq.async_kv_list("train"))["train"]["a"]


def main():
    with offline.ray_instance():
        tq.init() if rig.CONTROL else _tq.init(rig.Node(32, **rig.FEW_THREADS).address)
        tag = asyncio.run(edit())
        tq.close()
    return tag == {"scores": [1, 2]}, f"the tag is {tag}"


rig.run(main)
