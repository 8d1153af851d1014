"""After a lone node's reboot, the next periodic checkpoint succeeds with none of its samples, and
replaces the good one (T4, T9).

The job saves, its node reboots, and it saves to the same folder again. Whether or not that raises,
a load of the folder must then give every sample that the loaded controller lists.
--control restarts the node with its segment.
"""

# marks: open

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


def main():
    node, folder, second = rig.Node(64), f"{rig.folder()}/latest", "returned"
    with _tq.job(node.address):
        for number in range(SAMPLES):
            tq.kv_put(str(number), "train", {"x": torch.full((4,), number)})
        tq.save_checkpoint(folder)
        node.kill() if rig.CONTROL else node.lose()
        node.start()
        try:
            tq.save_checkpoint(folder)
        except Exception as error:
            second = f"raised {type(error).__name__}"
        tq.load_checkpoint(folder)
        listed = tq.kv_list("train")["train"]
        lost = sum(not is_readable(key) for key in listed)
    return not lost, f"the second save {second}; {lost} of {len(listed)} loaded samples are missing"


rig.run(main)
