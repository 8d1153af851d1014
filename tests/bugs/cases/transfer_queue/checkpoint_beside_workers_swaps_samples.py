"""A checkpoint that is saved while the job's workers run gives other samples' data after a load.

No fault. A worker keeps 64 samples in the queue: it clears the oldest and puts a new one, which
takes the freed index. Each sample's tensor holds its own number. The first process saves
checkpoints with include_storage=False, stops the worker, and loads the last. Every key must then
read as itself, or raise StorageKeyNotFoundError.
--control stops the worker before each save. --default saves with storage.
"""

# marks: cores=2

import sys
import time

import ray
import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig

ROUNDS, LIVE, STEP, BACKLOG = 8, 64, 8, 20000


@ray.remote(max_concurrency=2, num_cpus=0)
class Worker:
    def __init__(self):
        tq.init()
        self.going = False

    def put(self, part, first, count):
        numbers = torch.arange(first, first + count)
        tq.kv_batch_put(
            [f"s{n}" for n in numbers.tolist()],
            part,
            TensorDict({"x": numbers[:, None].repeat(1, 16)}, batch_size=count),
        )

    def run(self, part, first):
        self.going = True
        while self.going:
            tq.kv_clear([f"s{n}" for n in range(first, first + STEP)], part)
            self.put(part, first + LIVE, STEP)
            first += STEP

    def stop(self):
        self.going = False


def main():
    backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": rig.up(3, 256)}}
    folder, wrong, right, refused, rounds, example = rig.folder(), 0, 0, 0, 0, ""
    with offline.ray_instance():
        tq.init(OmegaConf.create({"backend": backend}))
        try:
            worker = Worker.remote()
            ray.get(worker.put.remote("backlog", 10**9, BACKLOG))
            for round in range(ROUNDS):
                part, first = f"train{round}", round * 10**6
                ray.get(worker.put.remote(part, first, LIVE))
                running = worker.run.remote(part, first)
                time.sleep(0.5)
                if rig.CONTROL:
                    ray.get([worker.stop.remote(), running])
                tq.save_checkpoint(f"{folder}/saved", include_storage="--default" in sys.argv)
                ray.get([worker.stop.remote(), running])
                tq.load_checkpoint(f"{folder}/saved")
                before = wrong
                for key in tq.kv_list(part)[part]:
                    try:
                        got = int(tq.kv_batch_get(key, part)["x"][0][0])
                    except Exception:
                        refused += 1
                        continue
                    right += f"s{got}" == key
                    if f"s{got}" != key:
                        wrong, example = wrong + 1, f"; {key} reads as s{got}"
                rounds += wrong > before
        finally:
            tq.close()
    if right + wrong + refused == 0:
        raise RuntimeError("no samples")
    return (
        wrong == 0,
        f"{wrong} samples read as another, in {rounds} of {ROUNDS} loads ({right} right, "
        f"{refused} raised){example}",
    )


rig.run(main)
