"""After a load that fails at the controller's file, the next load gives the failed checkpoint's
samples.

The job saves "old" with include_storage=False while sample "a" (all 1) has index 0. Later "z"
(all 9) has that index, and the job saves "new" by default. The controller's file of "new" is cut
short, as by a crash; the restarted job tries "new", and falls back to "old". Reading "a" should
raise StorageKeyNotFoundError, and "b" should be all 2.
--control does not try "new" first.
"""

# marks: cores=2

import os
import time

import ray
import torch
import transfer_queue as tq
from omegaconf import OmegaConf

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig


def read(key):
    try:
        return tq.kv_batch_get(key, "train")["x"][0].unique().tolist()
    except Exception as error:
        return type(error).__name__


def main():
    backend = {
        "storage_backend": "Leasehold",
        "Leasehold": {"addresses": rig.Node(64, segment=None).address},
    }
    folder = rig.folder()
    with offline.ray_instance():
        tq.init(OmegaConf.create({"backend": backend}))
        tq.kv_put("a", "train", {"x": torch.full((4,), 1)})
        tq.kv_put("b", "train", {"x": torch.full((4,), 2)})
        tq.save_checkpoint(f"{folder}/old", include_storage=False)
        tq.kv_clear("a", "train")
        tq.kv_put("z", "train", {"x": torch.full((4,), 9)})
        tq.save_checkpoint(f"{folder}/new")
        tq.close()
        os.truncate(f"{folder}/new/controller_state.pkl", 100)
        while ray.util.list_named_actors(all_namespaces=True):
            time.sleep(0.1)
        tq.init(OmegaConf.create({"backend": backend}))
        try:
            for name in ["old"] if rig.CONTROL else ["new", "old"]:
                try:
                    tq.load_checkpoint(f"{folder}/{name}")
                    break
                except Exception as error:
                    rig.say(f"loading {name}: {type(error).__name__}: {str(error)[:100]}")
            got = read("a"), read("b")
        finally:
            tq.close()
    return got == (
        "StorageKeyNotFoundError",
        [2],
    ), f"sample a, which was all 1 and then cleared, reads as {got[0]}; b as {got[1]}"


rig.run(main)
