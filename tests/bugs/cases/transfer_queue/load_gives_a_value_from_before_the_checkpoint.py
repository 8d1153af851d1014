"""After a load, a sample reads as a value that was overwritten before the checkpoint was saved.

No fault, and no two calls overlap. A resumed job overwrites 1 with 2, saves without storage, goes
on to 3, and is resumed again. A read must give 2 or raise StorageKeyNotFoundError. It gave 1.
--control leaves out the first resume.
"""

# marks: cores=2

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig

KEYS = [f"k{i}" for i in range(8)]


def put(number):
    tq.kv_batch_put(KEYS, "train", TensorDict({"x": torch.full((8, 4), number)}, [8]))


def read():
    try:
        return [int(row[0]) for row in tq.kv_batch_get(KEYS, "train")["x"].unbind()]
    except Exception as error:
        return type(error).__name__


def main():
    folder = rig.folder()
    with offline.ray_instance():
        backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": rig.up(3, 128)}}
        tq.init(OmegaConf.create({"backend": backend}))
        put(1)
        tq.save_checkpoint(f"{folder}/one", include_storage=False)
        if not rig.CONTROL:
            tq.load_checkpoint(f"{folder}/one")
        put(2)
        saved = read()
        tq.save_checkpoint(f"{folder}/two", include_storage=False)
        put(3)
        tq.load_checkpoint(f"{folder}/two")
        loaded = read()
        tq.close()
    is_well = loaded in (saved, "StorageKeyNotFoundError")
    return is_well, f"the checkpoint had {saved}, and its load gave {loaded}"


rig.run(main)
