"""A TransferQueue job has saved without storage, and kept objects fill --max-objects, with memory
to spare. Looks for a save or, after a restart of the job, a load that is `Full`. --control frees
the table again first.
"""

# marks: open

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

import leasehold
from tests.bugs import rig


def main():
    folder, node, refused = rig.folder(), rig.Node(64, max_objects=8192, **rig.FEW_THREADS), []
    with _tq.job(node.address, wait=0):
        tq.kv_put("first", "train", {"x": torch.tensor(1)})
        tq.save_checkpoint(f"{folder}/note", include_storage=False)
        if not rig.fill(node.client(), (f"other/{i}" for i in range(60_000)), b"x", keep=True):
            rig.setup_failed("the table is not full")
        if rig.CONTROL:
            node.client().remove_prefix("other/")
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
