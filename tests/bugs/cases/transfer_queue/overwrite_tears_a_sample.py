"""A sample that is overwritten is read, or left for good, with fields of two different puts.

Two workers each put a key's `tokens` and `log_probs` in one kv_put, both filled with the put's
number, while the driver reads the key. TransferQueue's built-in backend (--built-in) always
gives the fields of one put. --control reads only while one worker rests between its puts.
"""

# marks: cores=2

import sys
import time

import ray
import torch
import transfer_queue as tq
from omegaconf import OmegaConf

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig


@ray.remote(num_cpus=0)
class Worker:
    def __init__(self):
        tq.init()

    def put(self, numbers, at=0.0):
        time.sleep(max(at - time.time(), 0))
        for n in numbers:
            tq.kv_put(
                "rollout",
                "train",
                {
                    "tokens": torch.full((32768,), n),
                    "log_probs": torch.full((32768,), float(n)),
                    "reward": torch.tensor(float(n)),
                },
            )


def torn():
    got = tq.kv_batch_get("rollout", "train")
    numbers = {field: int(column[0].flatten()[0]) for field, column in got.items()}
    return numbers if len(set(numbers.values())) > 1 else None


def main():
    settings = {"addresses": rig.up(3, 128), "pack": "none"}
    backend = {"storage_backend": "Leasehold", "Leasehold": settings}
    with offline.ray_instance():
        tq.init(None if "--built-in" in sys.argv else OmegaConf.create({"backend": backend}))
        try:
            a, b = Worker.remote(), Worker.remote()
            ray.get([a.put.remote([0]), b.put.remote([0])])
            reads, lasting = [], []
            if rig.CONTROL:
                for n in range(300):
                    ray.get(a.put.remote([n]))
                    reads.append(torn())
            else:
                writing = a.put.remote(range(1000))
                while not ray.wait([writing], timeout=0)[0]:
                    reads.append(torn())
                for n in range(0, 400, 2):
                    at = time.time() + 0.02
                    ray.get([a.put.remote([n], at), b.put.remote([n + 1], at)])
                    lasting.append(torn())
        finally:
            tq.close()
    bad, stays = [each for each in reads if each], [each for each in lasting if each]
    rig.say("for example:", bad[:1], stays[:1])
    return not bad and not stays, (
        f"{len(bad)} of {len(reads)} reads mixed two puts; "
        f"{len(stays)} of {len(lasting)} pairs of puts left a mixed sample for good"
    )


rig.run(main)
