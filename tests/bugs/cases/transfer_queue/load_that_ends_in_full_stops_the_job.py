"""A load on a near-full cluster raises Full, and leaves the job dead and its room taken.

No fault. There is room for the checkpoint's samples beside the job's own, as the manual asks, and
0.5 MiB more. --control leaves 8 MiB more.
"""

# marks: cores=2

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig

COUNT, FIELDS = 4000, 6


def attempt(call, *arguments):
    try:
        call(*arguments)
    except Exception as error:
        return f"{type(error).__name__}: {str(error)[:50]}"
    return "ok"


def main():
    folder, node = rig.folder(), rig.Node(64, max_objects=400_000)
    other = node.client()
    with offline.ray_instance():
        settings = {"addresses": node.address, "wait": 1}
        tq.init(
            OmegaConf.create({"backend": {"storage_backend": "Leasehold", "Leasehold": settings}})
        )
        rows = TensorDict({f"f{i}": torch.ones(COUNT, 16) for i in range(FIELDS)}, [COUNT])
        tq.kv_batch_put([f"k{i}" for i in range(COUNT)], "train", rows)
        tq.save_checkpoint(f"{folder}/one")
        size = node.stats()["kept_bytes"]
        spare = (8 if rig.CONTROL else 0.5) * rig.MiB
        other.put("other/room", bytes(int(size + spare)), keep=True)
        rig.fill(other, (f"other/{i}" for i in range(1024)), bytes(64 * rig.KiB), keep=True)
        other.remove("other/room")
        got = {"load": attempt(tq.load_checkpoint, f"{folder}/one")}
        got["read"] = attempt(tq.kv_batch_get, "k0", "train")
        got["again"] = attempt(tq.load_checkpoint, f"{folder}/one")
        got["clear"] = attempt(tq.kv_clear, "k1", "train")
        tq.close()
    got["left"] = sum(1 for _ in other.scan("transfer-queue/"))
    return got["read"] == "ok" and not got["left"], f"{got}"


rig.run(main)
