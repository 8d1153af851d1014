"""Two pipeline stages publish iterators, and the second's has been used already, as for a norm.
Looks for a set with half of the model in the place of the whole one. --control uses a fresh one.
"""

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig


def stage(rank, address):
    c, rank = leasehold.Client(address), int(rank)
    for step in 1, 2:
        pairs = ((f"layers.{i}", np.full(4, step)) for i in (2 * rank, 2 * rank + 1))
        if (rank, step) == (1, 2) and not rig.CONTROL:
            sum(each.sum() for _, each in pairs)
        try:
            weights.publish(c, "policy", pairs, step=step, rank=rank, world_size=2, run="one")
        except leasehold.InvalidArgument:
            return rig.say("refused")
    return rig.say("returned")


def main():
    node = rig.Node(32)
    said = [rig.hear(each, 60) for each in [rig.role("stage", i, node.address) for i in (0, 1)]]
    with weights.stream(node.client(), "policy") as new:
        names = [name for name, _ in new]
    return len(names) == 4, f"the ranks {said}, and step {new.step} is current, with {names}"


rig.run(main, {"stage": stage})
