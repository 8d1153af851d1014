"""`load_storage_checkpoint` succeeds and restores nothing, if the copy is not beside the
controller's file (T4).

A job saves with the client's two calls, and gives the storage a subfolder. A job on another cluster
loads both. If no call raises, the samples must be there.
--control saves both in one folder.
"""

# marks: open

import os
import time

from . import _tq  # isort: skip

import ray
import torch
import transfer_queue as tq

from tests.bugs import rig


def main():
    folder = rig.folder()
    controller, storage = f"{folder}/controller.pkl", folder if rig.CONTROL else f"{folder}/storage"
    os.makedirs(storage, exist_ok=True)
    with _tq.job(rig.Node(32, segment=None).address) as client:
        tq.kv_put("a", "train", {"x": torch.full((4,), 1)})
        try:
            client.save_controller_checkpoint(controller)
            client.save_storage_checkpoint(storage)
        except Exception as error:
            return not rig.CONTROL, f"the save was refused: {error}"
        tq.close()
        while ray.util.list_named_actors(all_namespaces=True):
            time.sleep(0.1)
        _tq.init(rig.Node(32, segment=None).address)
        try:
            tq.get_client().load_storage_checkpoint(storage)
            tq.get_client().load_controller_checkpoint(controller)
        except Exception as error:
            return not rig.CONTROL, f"the load was refused: {error}"
        try:
            got = tq.kv_batch_get("a", "train")["x"][0].tolist()
        except Exception as error:
            got = type(error).__name__
    return got == [1] * 4, f"all four calls returned, and the sample reads as {got}"


rig.run(main)
