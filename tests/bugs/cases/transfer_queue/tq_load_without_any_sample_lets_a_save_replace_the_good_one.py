"""A checkpoint without storage loads though none of its samples is left, and the next full save
then succeeds with no sample, and replaces the good one.

A job saves in full, and then with include_storage=False. It clears and overwrites nothing. Its lone
node reboots. The new job loads its newest checkpoint, or else the full one, and saves in full.
--control restarts the node with its segment.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

from tests.bugs import rig

SAMPLES = 16


def is_readable(key):
    try:
        return tq.kv_batch_get(key, "train")["x"][0].tolist() == [int(key)] * 4
    except Exception:
        return False


def outcome(call, *arguments):
    try:
        call(*arguments)
    except Exception as error:
        return f"raised {type(error).__name__}"
    return "returned"


def main():
    node, folder = rig.Node(64), rig.folder()
    with _tq.job(node.address):
        for number in range(SAMPLES):
            tq.kv_put(str(number), "train", {"x": torch.full((4,), number)})
        tq.save_checkpoint(f"{folder}/full")
        tq.save_checkpoint(f"{folder}/light", include_storage=False)
    node.kill() if rig.CONTROL else node.lose()
    node.start()
    with _tq.job(node.address):
        if (load := outcome(tq.load_checkpoint, f"{folder}/light")) != "returned":
            tq.load_checkpoint(f"{folder}/full")
        save = outcome(tq.save_checkpoint, f"{folder}/full")
        tq.load_checkpoint(f"{folder}/full")
        listed = tq.kv_list("train")["train"]
        lost = sum(not is_readable(key) for key in listed)
    return not lost, f"load {load}, save {save}; the full checkpoint lacks {lost} of {len(listed)}"


rig.run(main)
