"""A default checkpoint restores nothing if its folder once held one without storage.

No fault. The job resumes from "latest", which was saved with include_storage=False. It later saves
a default checkpoint to "latest", consumes its samples, and rolls back to that checkpoint.
--control saves the default checkpoint to another folder.
"""

# marks: cores=2

import sys
from collections import Counter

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
    folder, keys = rig.folder(), [f"k{i}" for i in range(32)]
    with offline.ray_instance():
        start()
        put(["first"], 1)
        tq.save_checkpoint(f"{folder}/latest", include_storage=False)
        tq.load_checkpoint(f"{folder}/latest")
        put(keys, 2)
        full = f"{folder}/{'other' if rig.CONTROL else 'latest'}"
        tq.save_checkpoint(full)
        tq.kv_clear(keys, "train")
        for attempt in (1, 2):
            tq.load_checkpoint(full)
            got = Counter(map(read, keys))
            rig.say(f"load {attempt}: {dict(got)}")
        tq.close()
    return got == {2: 32}, f"after a load that succeeded, the 32 samples read as {dict(got)}"


rig.run(main)
