"""Kept objects fill --max-objects, with memory to spare. An overwrite of two fields of a sample is
`Full`, since its rows are new keys. --control frees the table again first.
"""

# marks: open, cores=2

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold.transfer_queue
from bench.python import offline
from tests.bugs import rig


def put(*fields):
    tq.kv_batch_put(["k"], "train", TensorDict({f: torch.ones(1, 16) for f in fields}, [1]))


def main():
    node, refused = rig.Node(64, max_objects=8192), 0
    with offline.ray_instance():
        settings = {"addresses": node.address, "wait": 0.2}
        tq.init(
            OmegaConf.create({"backend": {"storage_backend": "Leasehold", "Leasehold": settings}})
        )
        put("a"), put("b"), put("a", "b")
        if not rig.fill(node.client(), (f"other/{i}" for i in range(60000)), b"x", keep=True):
            rig.setup_failed("the table is not full")
        if rig.CONTROL:
            node.client().remove_prefix("other/")
        for _ in range(10):
            try:
                put("a", "b")
            except leasehold.Full as error:
                refused += 1
                rig.say(str(error)[:150])
        tq.close()
    return not refused, f"{refused} of 10 overwrites were refused"


rig.run(main)
