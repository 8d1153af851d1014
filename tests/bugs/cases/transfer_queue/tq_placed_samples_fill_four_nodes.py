"""One writer's samples fill 90% of four nodes, so most have spilled from its own. Each is
overwritten, the job is saved, and a new job loads it. Looks for `Full`, which comes if new rows go
where their keys hash to, and for wrong values. --control fills 30%.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq
from tensordict import TensorDict

import leasehold
from tests.bugs import rig

NODES, MEMORY, ROW = 4, 32, 512 * rig.KiB
COUNT = int(NODES * MEMORY * rig.MiB / 2 / ROW * (0.3 if rig.CONTROL else 0.9))
KEYS = [str(number) for number in range(COUNT)]


def put(turn):
    rows = (torch.arange(COUNT) + turn).byte()[:, None].repeat(1, ROW)
    tq.kv_batch_put(KEYS, "train", TensorDict({"x": rows, "y": rows[:, :8]}, [COUNT]))


def main():
    folder, cluster = rig.folder(), rig.Cluster(NODES, MEMORY, **rig.LEAN)
    with _tq.job(cluster.addresses, wait=5):
        try:
            for turn in range(3):
                put(turn)
            tq.save_checkpoint(f"{folder}/step")
            _tq.restart(cluster.addresses, wait=5)
            tq.load_checkpoint(f"{folder}/step")
            put(3)
        except leasehold.Full as error:
            return False, repr(error)
        found = tq.kv_batch_get(KEYS, "train")
    ends = [[int(row[-1]) for row in found[field].unbind()] for field in "xy"]
    return ends == [[number + 3 for number in range(COUNT)]] * 2, f"{COUNT} samples were read"


rig.run(main)
