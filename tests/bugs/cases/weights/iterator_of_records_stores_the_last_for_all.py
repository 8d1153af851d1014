"""An iterator that reuses one buffer of NumPy records has every record stored as the last.

Each layer's scale and zero point is given as `buffer[0]`, a `numpy.void` that points into the
buffer. `publish` succeeds, and all layers have the last layer's numbers.
--control gives `buffer[0:1]`, an array over the same memory.
"""

# marks: open

import numpy as np

from leasehold import weights
from tests.bugs import rig


def records():
    buffer = np.zeros(1, [("scale", "f4"), ("zero", "i4")])
    for layer in range(8):
        buffer[0] = layer / 2, layer
        yield f"layers.{layer}.quant", buffer[0:1] if rig.CONTROL else buffer[0]


def main():
    node = rig.Node(64, segment=None)
    weights.publish(node.client(), "policy", records())
    got = [each["zero"].item() for each in weights.fetch(node.client(), "policy").state.values()]
    return got == [*range(8)], f"zero points 0 to 7 were published, and {got} fetched"


rig.run(main)
