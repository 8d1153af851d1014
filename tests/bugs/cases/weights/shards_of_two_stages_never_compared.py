"""`Shard`s at one offset are not compared. Two pipeline stages of two ranks each number their
layers from 0, as Megatron's do, so both give "layers.N" with wholly different values. Nothing is
raised, and the stored tensors take their blocks from both stages. --control: the layers have
their global numbers.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import leasehold as lh
from leasehold import weights
from tests.bugs import rig

node = rig.Node(64)


def publish(rank):
    stage, half = divmod(rank, 2)
    state = {
        f"layers.{2 * stage + n if rig.CONTROL else n}": weights.Shard(
            np.full((64, 64), 2 * stage + n), global_shape=(128, 64), offset=(64 * half, 0)
        )
        for n in range(2)
    }
    try:
        return weights.publish(
            lh.Client(node.address), "policy", state, step=1, rank=rank, world_size=4, run="run"
        )
    except lh.InvalidArgument:
        return None


if not any([*ThreadPoolExecutor(4).map(publish, range(4))]):
    rig.verdict(False, "every rank raised InvalidArgument")
state = weights.fetch(lh.Client(node.address), "policy").state
rig.say({name: np.unique(array).tolist() for name, array in state.items()})
rig.verdict(len(state) < 4, f"{4 - len(state)} of 4 layers were dropped with no error")
