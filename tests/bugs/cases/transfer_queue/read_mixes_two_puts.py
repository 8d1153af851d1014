"""The manual: "A read never mixes the fields of two puts of one sample".

No fault. A sample's fields x and y were first written one at a time, as by two stages. A worker
then overwrites both in one put. A reader that uses the BatchMeta which its put returned must see
both old or both new. --control reads by a BatchMeta from the controller.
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


def read(key):
    try:
        return int(tq.kv_batch_get(key, "train")["x"][0][0])
    except Exception as error:
        return type(error).__name__


def put(keys, number):
    rows = torch.full((len(keys), 4), number)
    tq.kv_batch_put(keys, "train", TensorDict({"x": rows}, [len(keys)]))


def start():
    settings = {"addresses": rig.up(3, 256), "pack": "none"}
    backend = {"storage_backend": "Leasehold", "Leasehold": settings}
    tq.init(None if "--built-in" in sys.argv else OmegaConf.create({"backend": backend}))


KEYS, ROUNDS = [f"k{i}" for i in range(64)], 60


def rows(number, *fields):
    return TensorDict({f: torch.full((len(KEYS), 4000), number) for f in fields}, [len(KEYS)])


@ray.remote(num_cpus=0)
class Worker:
    def __init__(self):
        tq.init()

    def overwrite(self, part):
        tq.kv_batch_put(KEYS, part, rows(2, "x", "y"))


def main():
    mixed = reads = 0
    with offline.ray_instance():
        start()
        client, worker = tq.get_client(), Worker.remote()
        for round in range(ROUNDS):
            meta = client.kv_retrieve_meta(KEYS, f"p{round}", create=True)
            for field in "xy":
                meta = client.put(rows(1, field), meta)
            if rig.CONTROL:
                meta = client.kv_retrieve_meta(KEYS, f"p{round}")
            running = worker.overwrite.remote(f"p{round}")
            while not ray.wait([running], timeout=0)[0]:
                got, reads = client.get_data(meta), reads + 1
                mixed += not torch.equal(got["x"].values(), got["y"].values())
            ray.get(running)
            tq.kv_clear(KEYS, f"p{round}")
        tq.close()
    return not mixed, f"{mixed} of {reads} reads had half of a put"


rig.run(main)
