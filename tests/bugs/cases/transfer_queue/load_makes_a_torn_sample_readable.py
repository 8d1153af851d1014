"""After a save and a load, a read mixes the fields of two puts.

An overwrite of two fields ends in Full with one of them stored. Reads of both then raise, as they
should. After a default checkpoint has been saved and loaded, they give one field of each put.
--control leaves out the save and the load.
"""

# marks: cores=2

import contextlib

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold
import leasehold.transfer_queue
from bench.python import offline
from tests.bugs import rig


def put(number, length):
    rows = {"reward": torch.full((1, 1), number), "tokens": torch.full((1, length), number)}
    tq.kv_batch_put(["k"], "train", TensorDict(rows, [1]))


def read():
    try:
        row = tq.kv_batch_get("k", "train")
        return {name: int(row[name][0][0]) for name in ("reward", "tokens")}
    except Exception as error:
        return type(error).__name__


def main():
    folder, node = rig.folder(), rig.Node(64)
    with offline.ray_instance():
        settings = {"addresses": node.address, "wait": 0, "pack": "none"}
        tq.init(
            OmegaConf.create({"backend": {"storage_backend": "Leasehold", "Leasehold": settings}})
        )
        put(1, 16)
        node.client().put("another job's", bytes(48 * rig.MiB), keep=True)
        with contextlib.suppress(leasehold.Full):
            put(2, 3 * rig.MiB)
            rig.setup_failed("the overwrite fitted")
        if not rig.CONTROL:
            tq.save_checkpoint(f"{folder}/one")
            tq.load_checkpoint(f"{folder}/one")
        got = read()
        tq.close()
    return isinstance(got, str) or len({*got.values()}) == 1, f"the read gave {got}"


rig.run(main)
