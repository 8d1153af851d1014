"""A checkpoint of an idle job loses samples that two workers once put at the same time.

No fault. Two workers put the same keys, and every put succeeds. With both idle, every sample is
read, a default checkpoint is saved and loaded, and they are read again.
--control lets the workers take turns.
"""

# marks: cores=2

import sys
import time
from collections import Counter

import ray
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


@ray.remote(num_cpus=0)
class Worker:
    def __init__(self):
        tq.init()

    def put(self, keys, number, at):
        time.sleep(max(at - time.time(), 0))
        put(keys, number)


def main():
    folder, batches = rig.folder(), [[f"k{i}"] for i in range(300)]
    keys = [key for batch in batches for key in batch]
    with offline.ray_instance():
        start()
        put(keys, 0)
        workers = [Worker.remote(), Worker.remote()]
        for batch in batches:
            at = time.time() + 0.005
            calls = []
            for number, worker in enumerate(workers, 1):
                calls.append(worker.put.remote(batch, number, at))
                if rig.CONTROL:
                    ray.get(calls)
            ray.get(calls)
        before = [*map(read, keys)]
        if not {*before} <= {1, 2}:
            rig.setup_failed(Counter(before))
        tq.save_checkpoint(f"{folder}/saved")
        tq.load_checkpoint(f"{folder}/saved")
        changed = Counter(
            now for was, now in zip(before, map(read, keys), strict=True) if was != now
        )
        tq.close()
    return (
        not changed,
        f"{changed.total()} of {len(keys)} samples were not restored: {dict(changed)}",
    )


rig.run(main)
