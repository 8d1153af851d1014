"""With `dtype=`, two tensors of one address and shape but two dtypes get the first's values.

The state has fp16 and bf16 views of one buffer. --control gives the second its own memory.
"""

import torch

from leasehold import weights
from tests.bugs import rig


def main():
    c, first = rig.Node(64).client(), torch.arange(3, 7, dtype=torch.float16)
    second = (first.clone() if rig.CONTROL else first).view(torch.bfloat16)
    weights.publish(c, "policy", {"first": first, "second": second}, dtype=torch.float32)
    got = weights.fetch(c, "policy").state["second"].tolist()
    return got == second.tolist(), f"{second.tolist()} came back as {got}"


rig.run(main)
