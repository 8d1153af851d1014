"""A `kv_put` of a new key is Full. Looks for the key in `kv_list`, and a read of the listed keys
that lacks the good sample. --control puts a small value.
"""

from . import _tq  # isort: skip

import contextlib

import torch
import transfer_queue as tq

import leasehold
from tests.bugs import rig


def check():
    with _tq.job(rig.Node(32).address, wait=0.2):
        tq.kv_put("good", "train", {"x": torch.ones(5 << 20)}, tag={"step": 1})
        stored = ["good"]
        with contextlib.suppress(leasehold.Full):
            size = 1 if rig.CONTROL else 5 << 20
            tq.kv_put("other", "train", {"x": torch.ones(size)}, tag={"step": 1})
            stored.append("other")
        listed = tq.kv_list("train")["train"]
        try:
            read = [*tq.kv_batch_get([*listed], "train").keys()]
        except Exception as error:
            read = repr(error)
    return [*listed] == stored, f"stored {stored}, listed {listed}, and a read of those has {read}"


rig.run(check)
