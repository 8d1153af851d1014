"""A put of two fields takes effect twice, and the second time undoes a later, confirmed put.

No fault. One worker overwrites fields `x` and `score` of a batch. Another reads a sample, sees the
new `x`, and only then puts that sample's `score`. When both have returned, the score is gone.
--control waits for the first put to return. --built-in uses TransferQueue's own backend.
"""

# marks: cores=2

import sys

import ray
import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig

KEYS, ROUNDS = [f"k{i}" for i in range(2048)], 5


@ray.remote(num_cpus=0)
class Sampler:
    def __init__(self):
        tq.init()

    def put(self, keys, number):
        rows = {"x": torch.full((len(keys), 2048), number), "score": torch.zeros(len(keys), 1)}
        tq.kv_batch_put(keys, "train", TensorDict(rows, [len(keys)]))


def main():
    with offline.ray_instance():
        settings = {"addresses": rig.up(3, 256), "pack": "none"}
        backend = {"storage_backend": "Leasehold", "Leasehold": settings}
        tq.init(None if "--built-in" in sys.argv else OmegaConf.create({"backend": backend}))
        sampler, lost = Sampler.remote(), 0
        ray.get(sampler.put.remote(KEYS, 0))

        def read():
            row = tq.kv_batch_get(KEYS[0], "train")
            return int(row["x"][0][0]), int(row["score"][0][0])

        for number in range(1, ROUNDS + 1):
            putting = sampler.put.remote(KEYS, number)
            if rig.CONTROL:
                ray.get(putting)
            while (first := read())[0] != number:
                pass
            tq.kv_batch_put(KEYS[:1], "train", TensorDict({"score": torch.full((1, 1), 7.0)}, [1]))
            second = read()
            ray.get(putting)
            rig.say(
                "(x, score):", first, "then put score 7:", second, "in the end:", last := read()
            )
            lost += last != (number, 7)
        tq.close()
    return not lost, f"{lost} of {ROUNDS} confirmed scores were undone by the put before them"


rig.run(main)
