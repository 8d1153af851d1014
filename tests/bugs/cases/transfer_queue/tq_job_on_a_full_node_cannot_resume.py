"""A TransferQueue job has saved without storage, and its node fills to the last byte. Looks for
a save or, after a restart of the job, a load that is `Full`. --control leaves room.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

import leasehold
from tests.bugs import rig


def main():
    folder, node, refused = rig.folder(), rig.Node(8, max_objects=400_000), []
    with _tq.job(node.address, wait=0):
        tq.kv_put("first", "train", {"x": torch.tensor(1)})
        tq.save_checkpoint(f"{folder}/note", include_storage=False)
        for size in () if rig.CONTROL else (64 * rig.KiB, rig.KiB, 8):
            rig.fill(node.client(), (f"{size}/{i}" for i in range(1100)), bytes(size), keep=True)
        try:
            tq.save_checkpoint(f"{folder}/copy")
        except leasehold.Full:
            refused.append("save")
        _tq.restart(node.address, wait=0)
        try:
            tq.load_checkpoint(f"{folder}/note")
        except leasehold.Full:
            refused.append("load")
    return not refused, f"these were Full: {refused}"


rig.run(main)
