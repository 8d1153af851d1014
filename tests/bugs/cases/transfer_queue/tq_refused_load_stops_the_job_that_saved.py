"""A load that is refused has taken the samples from the job that saved them.

A second job, with another sampler, loads a running job's checkpoint without storage. Its sampler
refuses that. The first job's calls must go on. --control has the second job load a full checkpoint.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq
from omegaconf import OmegaConf

from bench.python import offline
from tests.bugs import rig


def other(address, folder):
    class Strict(tq.SequentialSampler):
        def load_checkpoint(self, state):
            self.epoch = state["epoch"]

    backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": address}}
    settings = {"backend": backend, "controller": {"sampler": Strict}}
    with offline.ray_instance():
        tq.init(OmegaConf.create(settings, flags={"allow_objects": True}))
        try:
            tq.load_checkpoint(folder)
        except RuntimeError:
            open(f"{folder}.refused", "w").close()
        tq.close()


def main():
    node, folder = rig.Node(64), f"{rig.folder()}/latest"
    with _tq.job(node.address):
        tq.kv_put("0", "train", {"x": torch.ones(4)})
        tq.save_checkpoint(folder, include_storage=rig.CONTROL)
        rig.role("other", node.address, folder).communicate()
        open(f"{folder}.refused").close()
        try:
            tq.kv_batch_get("0", "train")
        except Exception as error:
            return False, f"after the refused load, the first job's read raised {error!r:.110}"
    return True, "the first job still reads"


rig.run(main, {"other": other})
