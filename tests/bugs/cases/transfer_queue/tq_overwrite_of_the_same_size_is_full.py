"""Samples of mixed lengths take 40 MiB of a lone node's 52. One put overwrites them with the same
lengths, shortest first, so every part frees room or uses what was freed. Looks for `Full`.
--control keeps each sample's length.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq
from tensordict import TensorDict

import leasehold
from tests.bugs import rig

SIZES = [each * 9 * rig.KiB for each in range(96, 0, -1)]
KEYS = [str(number) for number in range(len(SIZES))]


def put(sizes):
    rows = [torch.ones(size, dtype=torch.uint8) for size in sizes]
    data = TensorDict({"x": torch.nested.as_nested_tensor(rows, layout=torch.jagged)}, [len(KEYS)])
    tq.kv_batch_put(KEYS, "train", data)


def main():
    with _tq.job(rig.Node(52).address, wait=1):
        put(SIZES)
        try:
            put(SIZES if rig.CONTROL else sorted(SIZES))
        except leasehold.Full as error:
            return False, repr(error)
    return True, "it was overwritten"


rig.run(main)
