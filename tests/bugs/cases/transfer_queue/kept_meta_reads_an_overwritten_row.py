"""After a second load, a BatchMeta reads a value that was overwritten before the checkpoint.

No fault. Samples are put as 1. After a save and a load they are overwritten with 2, through their
BatchMeta, which then reads 2. After another save and load, the same BatchMeta reads 1.
--control asks the controller for a new BatchMeta after the overwrite. --one-load leaves out the
first load, and the read then raises StorageKeyNotFoundError.
"""

# marks: cores=2

import sys

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig


def read(key):
    try:
        return int(tq.kv_batch_get(key, "train")["x"][0][0])
    except Exception as error:
        return type(error).__name__


def put(keys, number):
    rows = torch.full((len(keys), 4), number)
    tq.kv_batch_put(keys, "train", TensorDict({"x": rows}, [len(keys)]))


def start():
    backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": rig.up(3, 128)}}
    tq.init(None if "--built-in" in sys.argv else OmegaConf.create({"backend": backend}))


def main():
    folder, keys = rig.folder(), [f"k{i}" for i in range(8)]
    with offline.ray_instance():
        start()
        client = tq.get_client()
        put(keys, 1)
        tq.save_checkpoint(f"{folder}/one")
        if "--one-load" not in sys.argv:
            tq.load_checkpoint(f"{folder}/one")
        meta = client.kv_retrieve_meta(keys, "train")
        meta = client.put(TensorDict({"x": torch.full((8, 4), 2)}, [8]), meta)
        if rig.CONTROL:
            meta = client.kv_retrieve_meta(keys, "train")

        def through_meta():
            try:
                return [int(row[0]) for row in client.get_data(meta)["x"].unbind()]
            except Exception as error:
                return type(error).__name__

        before = through_meta()
        tq.save_checkpoint(f"{folder}/two")
        tq.load_checkpoint(f"{folder}/two")
        after = through_meta()
        tq.close()
    return before == after == [2] * 8, f"before the save it read {before}, after the load {after}"


rig.run(main)
