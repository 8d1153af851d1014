"""A job tries a load again and again as room comes free on a full node, 64 bytes at a time. One try
has room for the copy but not for the last small record. It raises Full, and the job is stopped.
--control frees all the room after the first refusal.
"""

# marks: cores=2

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig


def attempt(call, *arguments):
    try:
        call(*arguments)
    except Exception as error:
        return f"{type(error).__name__}: {str(error)[:60]}"
    return "ok"


def main():
    folder, node = rig.folder(), rig.Node(64, max_objects=400_000)
    other = node.client()
    with offline.ray_instance():
        settings = {"addresses": node.address, "wait": 0}
        tq.init(
            OmegaConf.create({"backend": {"storage_backend": "Leasehold", "Leasehold": settings}})
        )
        tq.kv_batch_put(["k"], "train", TensorDict({"x": torch.ones(1, 16)}, [1]))
        tq.save_checkpoint(f"{folder}/one")
        rig.fill(other, (f"small/{i}" for i in range(500)), bytes(8), keep=True)
        for size in (64 * rig.KiB, rig.KiB, 8):
            rig.fill(other, (f"{size}/{i}" for i in range(1100)), bytes(size), keep=True)
        for tries in range(500):
            load = attempt(tq.load_checkpoint, f"{folder}/one")
            read = attempt(tq.kv_batch_get, "k", "train")
            if load == "ok" or read != "ok":
                break
            other.remove_prefix("small/") if rig.CONTROL else other.remove(f"small/{tries}")
        tq.close()
    rig.allow_only({load.split(":")[0]: 1, read.split(":")[0]: 1}, "ok", "Full", "Unavailable")
    return read == "ok", f"after {tries} refusals the load gave {load}, and a read {read}"


rig.run(main)
