"""Samples take 40 MiB of a node's 64, and one put would double each. Looks for new values or tags
after it was `Full`, and for rows that it has left. --control keeps their size.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq
from tensordict import TensorDict

import leasehold
from tests.bugs import rig

KEYS = [str(number) for number in range(40)]


def put(turn, size):
    rows = [torch.full([size + i], turn, dtype=torch.uint8) for i in range(len(KEYS))]
    data = TensorDict({"x": torch.nested.as_nested_tensor(rows, layout=torch.jagged)}, [len(KEYS)])
    tq.kv_batch_put(KEYS, "train", data, tags=[{"turn": turn} for _ in KEYS])


def main():
    node = rig.Node(64)
    with _tq.job(node.address, wait=1):
        put(1, rig.MiB)
        try:
            put(2, rig.MiB if rig.CONTROL else 2 * rig.MiB)
            expected = 2
        except leasehold.Full:
            expected = 1
        values = [int(row[0]) for row in tq.kv_batch_get(KEYS, "train")["x"].unbind()]
        tags = [tag["turn"] for tag in tq.kv_list("train")["train"].values()]
        rows = len([*node.client().scan("")])
    is_whole = values == tags == [expected] * len(KEYS) and rows == len(KEYS)
    return (
        is_whole,
        f"{values.count(2)} samples are new, in {rows} rows, and turn {expected} counts",
    )


rig.run(main)
