"""A reader renames the fields of one array that it got, and later gets give those names too.

NumPy renames fields in place, by `array.dtype.names = ...`. Every array that `tensors` decodes in a
process shares one cached dtype, so other keys then come back under names that were never stored.
Here a trainer turns `logp` into `old_logp`, and each later rollout has its values under the wrong
name. --control renames a copy of the dtype.
"""

# marks: open

import numpy as np

from leasehold import tensors
from tests.bugs import rig

WRITER = """
import sys, numpy as np, leasehold
from leasehold import tensors
with leasehold.Client(sys.argv[1]) as client:
    for number in range(2):
        steps = np.array([(-1.0, 0.0)] * 4, [("logp", "f4"), ("spare", "f4")])
        tensors.put(client, f"rollout/{number}", steps, keep=True)
"""


def main():
    node = rig.Node(64, **rig.LEAN)
    code, output = rig.user_program(WRITER, node.address)
    if code != 0:
        rig.setup_failed(output)
    client = node.client()
    first = tensors.get(client, "rollout/0")
    if rig.CONTROL:
        first = first.view(np.dtype(first.dtype.descr))
    first.dtype.names = "old_logp", "logp"
    second = tensors.get(client, "rollout/1")
    is_right = second.dtype.names == ("logp", "spare") and (second["logp"] == -1).all()
    return is_right, f"rollout/1 has the fields {second.dtype.names}, and logp is {second['logp']}"


rig.run(main)
