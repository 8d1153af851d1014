"""A read through a BatchMeta mixes two puts, if one field was put by itself since the meta was
made.

Fields are put together as 1, and `tokens` alone as 2. An overwrite of both with 3 ends in Full,
with only `reward` stored. The read must raise. --control takes the BatchMeta after the second put.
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


def put(number, **lengths):
    rows = {name: torch.full((1, length), number) for name, length in lengths.items()}
    tq.kv_batch_put(["k"], "train", TensorDict(rows, [1]))


def main():
    node = rig.Node(64)
    with offline.ray_instance():
        settings = {"addresses": node.address, "wait": 0, "pack": "none"}
        tq.init(
            OmegaConf.create({"backend": {"storage_backend": "Leasehold", "Leasehold": settings}})
        )
        client = tq.get_client()
        put(1, reward=1, tokens=16)
        meta = client.kv_retrieve_meta(["k"], "train")
        put(2, tokens=16)
        if rig.CONTROL:
            meta = client.kv_retrieve_meta(["k"], "train")
        node.client().put("another job's", bytes(48 * rig.MiB), keep=True)
        with contextlib.suppress(leasehold.Full):
            put(3, reward=1, tokens=3 * rig.MiB)
            rig.setup_failed("the overwrite fitted")
        try:
            row = client.get_data(meta)
            got = {name: int(row[name][0][0]) for name in ("reward", "tokens")}
        except leasehold.Unavailable:
            got = "Unavailable"
        tq.close()
    return got != {"reward": 3, "tokens": 2}, f"the read gave {got}"


rig.run(main)
