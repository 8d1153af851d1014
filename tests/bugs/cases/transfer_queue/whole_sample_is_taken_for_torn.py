"""A read waits for 70 s and raises Unavailable, though no put is under way and none has failed.

No fault, and no two calls overlap. A worker has a BatchMeta. Fields a and b are overwritten through
another. The worker puts b through its own, and reads through what that put returned.
--control leaves out the overwrite. --built-in uses TransferQueue's own backend.
"""

# marks: cores=2

import sys
import time

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig


def rows(**fields):
    return TensorDict({name: torch.full((1, 4), n) for name, n in fields.items()}, [1])


def main():
    with offline.ray_instance():
        settings = {"addresses": rig.up(3, 128), "wait": 0}  # So it waits for 10 s.
        backend = {"storage_backend": "Leasehold", "Leasehold": settings}
        tq.init(None if "--built-in" in sys.argv else OmegaConf.create({"backend": backend}))
        client = tq.get_client()
        tq.kv_batch_put(["k"], "train", rows(a=1, b=1))
        meta = client.kv_retrieve_meta(["k"], "train")
        if not rig.CONTROL:
            tq.kv_batch_put(["k"], "train", rows(a=2, b=2))
        meta = client.put(rows(b=3), meta)
        began = time.monotonic()
        try:
            data = client.get_data(meta)
            got = [int(data[name][0][0]) for name in "ab"]
        except Exception as error:
            got = repr(error)
        took = time.monotonic() - began
        tq.close()
    return got == [1 if rig.CONTROL else 2, 3], f"after {took:.1f} s the read gave {got}"


rig.run(main)
