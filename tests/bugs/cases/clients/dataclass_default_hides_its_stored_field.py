"""A dataclass that gives a default to a field of its slotted base comes back with that default,
and not with the stored value. --control leaves out slots=True.
"""

import dataclasses

from leasehold import tensors
from tests.bugs import rig


@dataclasses.dataclass(slots=not rig.CONTROL)
class Sample:
    prompt: str
    reward: float


@dataclasses.dataclass
class Rollout(Sample):
    reward: float = 0.0


def main():
    client, given = rig.Node(32).client(), Rollout("p", 0.75)
    tensors.put(client, "rollout", given)
    got = tensors.get(client, "rollout")
    return got == given, f"put {given}, and got {got}"


rig.run(main)
