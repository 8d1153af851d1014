"""tensors.put accepts a value with a member of an enum, and no get can ever decode it.

The member's value is a NumPy scalar, and an earlier member's is a tuple. The decoder compares the
stored value with each member's, and NumPy gives an array for that pair. --control gives the member
a float of Python's.
"""

# marks: open

import enum

import numpy as np

import leasehold
from leasehold import tensors
from tests.bugs import rig


class Clip(enum.Enum):
    ASYMMETRIC = (0.2, 0.28)
    SYMMETRIC = 0.2 if rig.CONTROL else np.float32(0.2)


def main():
    client = rig.Node(64, **rig.LEAN).client()
    try:
        tensors.put(client, "rollout", {"tokens": np.arange(8), "clip": Clip.SYMMETRIC}, keep=True)
    except TypeError as error:
        return True, f"the put was refused: {error}"
    try:
        got = tensors.get(client, "rollout")
    except leasehold.Error as error:
        return False, f"the put succeeded, and the get raised: {error}"
    return got["clip"] is Clip.SYMMETRIC, f"it came back as {got}"


rig.run(main)
