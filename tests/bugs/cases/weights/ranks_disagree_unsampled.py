"""Two ranks publish different tensors under one name, with no Shard. They differ in every column
but the first. The sample takes every (size / 256)-th element, which for sizes that are powers of
two is column 0 of some rows, so nothing is raised and one rank's values are dropped. --control:
column 0 differs too.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import leasehold as lh
from leasehold import weights
from tests.bugs import rig

node = rig.Node(64)


def publish(rank):
    w = np.full((1024, 1024), rank, np.float32)
    if not rig.CONTROL:
        w[:, 0] = 0  # As a padding column does.
    try:
        return weights.publish(
            lh.Client(node.address), "policy", {"w": w}, step=1, rank=rank, world_size=2, run="run"
        )
    except lh.InvalidArgument:
        return None


accepted = sum(version is not None for version in ThreadPoolExecutor(2).map(publish, range(2)))
rig.verdict(
    accepted > 0,
    f"{accepted} of 2 ranks were told that tensors which differ in 99.9% or more were published",
)
