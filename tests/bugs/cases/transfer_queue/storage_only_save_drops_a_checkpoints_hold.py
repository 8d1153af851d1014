"""A save of the storage alone takes away an earlier checkpoint's hold on the samples, so tq.close()
removes them.

No fault. The job saves a checkpoint with include_storage=False, then dumps its samples with the
public tq.get_client().save_storage_checkpoint(), and closes. The samples should stay, since the
first checkpoint refers to them.
--control dumps them with a default tq.save_checkpoint instead.
"""

# marks: cores=2

import os

import torch
import transfer_queue as tq
from omegaconf import OmegaConf

import leasehold.transfer_queue
from bench.python import offline
from tests.bugs import rig


def main():
    addresses, folder = rig.Node(256, segment=None).address, rig.folder()
    with offline.ray_instance():
        tq.init(
            OmegaConf.create(
                {"backend": {"storage_backend": "Leasehold", "Leasehold": {"addresses": addresses}}}
            )
        )
        try:
            for n in range(16):
                tq.kv_put(f"s{n}", "train", {"x": torch.full((100,), n)})
            tq.save_checkpoint(f"{folder}/light", include_storage=False)
            os.mkdir(f"{folder}/dump")
            (tq.save_checkpoint if rig.CONTROL else tq.get_client().save_storage_checkpoint)(
                f"{folder}/dump"
            )
        finally:
            tq.close()
    left = sum("{" in each.key for each in leasehold.Client(addresses).scan())
    return left == 16, f"{left} of the checkpoint's 16 samples are left after tq.close()"


rig.run(main)
