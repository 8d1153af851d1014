"""The manual: "A load that fails leaves the job's samples as they were."

Workers overwrite their own samples, while the first process tries to load a
checkpoint whose controller file is cut short. Each sample must then read as its last confirmed put,
or as a later put that raised. --control stops the workers before each load.
"""

# marks: cores=2

import os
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
    rows = torch.full((len(keys), 16000), number)
    tq.kv_batch_put(keys, "train", TensorDict({"x": rows}, [len(keys)]))


def start():
    settings = {"addresses": rig.up(3, 256), "pack": "none"}
    backend = {"storage_backend": "Leasehold", "Leasehold": settings}
    tq.init(None if "--built-in" in sys.argv else OmegaConf.create({"backend": backend}))


@ray.remote(max_concurrency=2, num_cpus=0)
class Worker:
    def __init__(self):
        tq.init()

    def run(self, keys):
        """Overwrites until it is stopped or a put raises. Gives the values that may be stored."""
        self.going, number = True, 0
        while self.going:
            try:
                put(keys, number := number + 1)
            except Exception:
                return number - 1, number
        return (number,)

    def stop(self):
        self.going = False


def main():
    folder, bad = rig.folder(), Counter()
    with offline.ray_instance():
        start()
        put(["first"], 1)
        tq.save_checkpoint(f"{folder}/saved")
        os.truncate(f"{folder}/saved/controller_state.pkl", 100)
        workers = {Worker.remote(): [f"{name}{i}" for i in range(32)] for name in "abc"}
        ray.get([worker.stop.remote() for worker in workers])
        for _ in range(5):
            for keys in workers.values():
                put(keys, 0)
            running = [worker.run.remote(keys) for worker, keys in workers.items()]
            time.sleep(0.5)
            if rig.CONTROL:
                ray.get([worker.stop.remote() for worker in workers] + running)
            try:
                tq.load_checkpoint(f"{folder}/saved")
                rig.setup_failed("the load did not fail")
            except RuntimeError:
                pass
            ray.get([worker.stop.remote() for worker in workers])
            for keys, allowed in zip(workers.values(), ray.get(running), strict=True):
                how = "raised" if len(allowed) > 1 else "succeeded"
                wrong = [got for got in map(read, keys) if got not in allowed]
                bad.update(f"{got} after a put that {how}" for got in wrong)
        tq.close()
    return not bad, f"5 failed loads cost {bad.total()} of 480 confirmed samples: {dict(bad)}"


rig.run(main)
