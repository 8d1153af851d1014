"""Two puts write different fields of the same new keys at once, through one BatchMeta. One fails.
If the other returns, its field must be there. --control gives each put a BatchMeta of its own.
"""

from . import _tq  # isort: skip

import asyncio

import torch
from tensordict import TensorDict

from tests.bugs import rig

COUNT = 8


def reject(_):
    raise ValueError("a damaged image")


async def put_both(client, keys):
    first = second = await client.async_kv_retrieve_meta(keys, "train", create=True)
    if rig.CONTROL:
        second = await client.async_kv_retrieve_meta(keys, "train", create=True)
    fits = TensorDict({"tokens": torch.ones(COUNT, 500_000)}, [COUNT])
    raw = TensorDict({"image": torch.ones(COUNT, 1)}, [COUNT])
    puts = client.async_put(fits, first), client.async_put(raw, second, data_parser=reject)
    return await asyncio.gather(*puts, return_exceptions=True)


def main():
    node, lost = rig.Node(48, **rig.LEAN), 0
    with _tq.job(node.address, wait=0) as client:
        for attempt in range(10):
            keys = [f"{attempt}/{number}" for number in range(COUNT)]
            stored, _ = client._run_coroutine(put_both(client, keys))
            listed = {*client.kv_list("train").get("train", ())}
            lost += not isinstance(stored, Exception) and not listed.issuperset(keys)
            client.clear_partition("train")
    return not lost, f"{lost} of 10 puts that returned have no samples"


rig.run(main)
