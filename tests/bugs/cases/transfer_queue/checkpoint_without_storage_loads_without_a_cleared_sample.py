"""A job saves a checkpoint with include_storage=False, and then clears a sample. Looks for a load
that succeeds and lists the sample, which cannot be read. --control clears nothing.
"""

# marks: open

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

from tests.bugs import rig


def main():
    node, folder = rig.Node(64), rig.folder()
    with _tq.job(node.address):
        for key in "a", "b":
            tq.kv_put(key, "train", {"x": torch.ones(4)})
        tq.save_checkpoint(f"{folder}/saved", include_storage=False)
        if not rig.CONTROL:
            tq.kv_clear(["b"], "train")
        tq.load_checkpoint(f"{folder}/saved")
        try:
            tq.kv_batch_get(["a", "b"], "train")
        except tq.StorageKeyNotFoundError as error:
            return False, f"the load returned, and a read raised {error!r}"
    return True, "both samples are there"


rig.run(main)
