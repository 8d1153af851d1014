"""An overwrite has raised half way, and from then on no default checkpoint can be saved.

No fault. A cluster is full of kept objects, so an overwrite of two fields raises Full once its
small field has landed. The cluster is then emptied, and the job saves twice.
--control leaves a little room, so the put's note of its failure fits.
--cancel leaves room too, and the put is ended by `asyncio.wait_for` as it waits for more.
"""

# marks: cores=2

import asyncio
import sys

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig

CANCEL = "--cancel" in sys.argv


def rows(number, length):
    fields = {"reward": torch.full((1, 1), number), "tokens": torch.full((1, length), number)}
    return TensorDict(fields, [1])


async def overwrite(other):
    put = asyncio.create_task(tq.async_kv_batch_put(["k"], "train", rows(2, 3 * rig.MiB)))
    if not (rig.CONTROL or CANCEL):
        await asyncio.sleep(0.5)
        await asyncio.to_thread(fill_up, other)
    try:
        await asyncio.wait_for(put, 1 if CANCEL else 30)
    except Exception as error:
        return type(error).__name__
    rig.setup_failed("the overwrite fitted")


def fill_up(other):
    for size in (64 * rig.KiB, 4 * rig.KiB, 100, 16):
        first = 0
        while not rig.fill(
            other, (f"other/{size}/{first + i}" for i in range(100)), bytes(size), keep=True
        ):
            first += 100


def main():
    folder, node, saves = rig.folder(), rig.Node(64), []
    other = node.client()
    with offline.ray_instance():
        settings = {"addresses": node.address, "wait": 3, "pack": "none"}
        tq.init(
            OmegaConf.create({"backend": {"storage_backend": "Leasehold", "Leasehold": settings}})
        )
        tq.kv_batch_put(["k"], "train", rows(1, 16))
        other.put("other/large", bytes(48 * rig.MiB), keep=True)
        raised = asyncio.run(overwrite(other))
        other.remove_prefix("other/")
        for _ in range(2):
            try:
                tq.save_checkpoint(f"{folder}/one")
                saves.append("saved")
            except Exception as error:
                saves.append(str(error)[:110])
        tq.close()
    return saves == ["saved"] * 2, f"the put raised {raised}; the saves gave {saves}"


rig.run(main)
