"""After a clear that met an outage, a TransferQueue job with no samples is `Full` for good.

A job's step fills 60% of its room. Its node restarts, with its objects, and is away for 12 s, while
the trainer clears the step. The clear returns. The next step's put then waits its whole 60 s and is
`Full`, though nothing is listed. Only some later clear would free the rows, and none is due.
--control has the node away for 2 s.
"""

from . import _tq  # isort: skip

import threading

import torch
import transfer_queue as tq
from tensordict import TensorDict

import leasehold
from tests.bugs import rig

SAMPLES = 38


def put(step):
    keys = [f"{step}/{number}" for number in range(SAMPLES)]
    tq.kv_batch_put(keys, "train", TensorDict({"x": torch.ones(SAMPLES, 1 << 18)}, [SAMPLES]))
    return keys


def main():
    node, outcome = rig.Node(64), "returned"
    with _tq.job(node.address):
        keys = put(0)
        node.kill()
        restart = threading.Timer(2 if rig.CONTROL else 12, node.start)
        restart.start()
        try:
            tq.kv_clear(keys, "train")
        except RuntimeError:
            restart.join()
            tq.kv_clear(keys, "train")
        restart.join()
        listed = len(tq.kv_list("train").get("train", ()))
        rows = len([*node.client().scan()])
        try:
            put(1)
        except leasehold.Full:
            outcome = "was Full"
    return (
        outcome == "returned",
        f"{listed} samples and {rows} rows were left; the next put {outcome}",
    )


rig.run(main)
