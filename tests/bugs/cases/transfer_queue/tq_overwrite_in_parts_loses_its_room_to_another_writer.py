"""Samples nearly fill a node, and one put replaces them all. Once it has begun, another program
fills the node. Looks for a put that is `Full` and has changed some. --control has no such program.
"""

import contextlib
import threading

from . import _tq  # isort: skip

import torch
import transfer_queue as tq
from tensordict import TensorDict

import leasehold
from tests.bugs import rig

KEYS = [str(number) for number in range(240)]


def put(turn):
    rows = torch.full([len(KEYS), 256 * rig.KiB], turn, dtype=torch.uint8)
    tq.kv_batch_put(KEYS, "train", TensorDict({"x": rows}, [len(KEYS)]))


def fill_once_replaced(client, old_rows):
    while all(client.contains_many(old_rows)):
        pass
    with contextlib.suppress(leasehold.Full):
        for number in range(len(KEYS)):
            client.put(f"other/{number}", bytes(256 * rig.KiB), keep=True, wait=2)


def main():
    node = rig.Node(64)
    with _tq.job(node.address, wait=1):
        put(1)
        other = node.client()
        old = [info.key for info in other.scan("")]
        filler = threading.Thread(target=fill_once_replaced, args=(other, old), daemon=True)
        if not rig.CONTROL:
            filler.start()
        with contextlib.suppress(leasehold.Full):
            put(2)
        new = sum(int(row[0]) == 2 for row in tq.kv_batch_get(KEYS, "train")["x"].unbind())
    return new in (0, len(KEYS)), f"{new} of {len(KEYS)} samples are new"


rig.run(main)
