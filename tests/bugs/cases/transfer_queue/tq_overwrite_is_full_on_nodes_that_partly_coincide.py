"""On three nodes, one group of samples takes 32 MiB of a node's 52. Each put makes those samples
short and the next group's long, so it frees the room that it needs. Looks for `Full`, which comes
if the two groups share only one node. --control has two nodes.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq
from tensordict import TensorDict

import leasehold
from leasehold._samples import group_of
from tests.bugs import rig

GROUPS = 1 if rig.CONTROL else 20  # One in three is on the same nodes as the last.
PER_GROUP = next(index for index in range(1000) if group_of(index) == 1)
LONG = 32 * rig.MiB // PER_GROUP


def put(first_group, *lengths):
    rows = [torch.ones(each, dtype=torch.uint8) for each in lengths for _ in range(PER_GROUP)]
    keys = [str(first_group * PER_GROUP + number) for number in range(len(rows))]
    data = TensorDict({"x": torch.nested.as_nested_tensor(rows, layout=torch.jagged)}, [len(keys)])
    tq.kv_batch_put(keys, "train", data)


def main():
    cluster = rig.Cluster(2 if rig.CONTROL else 3, 52, **rig.LEAN)
    with _tq.job(cluster.addresses, wait=1):
        put(0, LONG, *[1] * GROUPS)
        for group in range(GROUPS):
            try:
                put(group, 1, LONG)
            except leasehold.Full as error:
                return False, f"overwrite {group + 1}: {error!r}"
    return True, "all were overwritten"


rig.run(main)
