"""An overwrite that a save holds up erases a tag that was confirmed after it took effect.

A worker overwrites a field, and gives no tag. A consumer reads the new value, and then tags the
sample. When the save ends, the worker's put writes the old tag back.
--control has no save under way.
"""

import threading
import time

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

from tests.bugs import rig


def main():
    folder = rig.folder()
    with _tq.job(rig.Node(32).address) as client:
        tq.kv_put("a", "train", {"x": torch.tensor(1)}, tag={"status": "new"})
        if not rig.CONTROL:
            client.save_controller_checkpoint(f"{folder}/controller.pkl")
        worker = threading.Thread(target=tq.kv_put, args=("a", "train", {"x": torch.tensor(2)}))
        worker.start()
        rig.until(lambda: tq.kv_batch_get("a", "train")["x"].item() == 2, 20, "the overwrite")
        time.sleep(1)
        tq.kv_put("a", "train", tag={"status": "trained"})
        if not rig.CONTROL:
            client.save_storage_checkpoint(folder)
        worker.join()
        status = tq.kv_list("train")["train"]["a"]["status"]
    return status == "trained", f"the tag 'trained' was confirmed, and it is now '{status}'"


rig.run(main)
