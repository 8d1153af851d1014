"""A generator fills one buffer for each value of a `put_many`. Looks for keys and items that all
have the last value. --control gives each a buffer of its own.
"""

import numpy as np

from leasehold import tensors
from tests.bugs import rig

KEYS = ["0", "1", "2"]


def values(buffer):
    for number in range(len(KEYS)):
        buffer[0] = number
        yield buffer.copy() if rig.CONTROL else buffer


c, got = rig.Node(64).client(), []
c.put_many(zip(KEYS, values(bytearray(1)), strict=True))
got.append(c.get_many(KEYS))
tensors.put_many(c, zip(KEYS, values(np.zeros(1)), strict=True))
got.append(tensors.get_many(c, KEYS))
for buffer in bytearray(1), np.zeros(1):
    c.queue("q").put_many(values(buffer))
    with c.queue("q").take(3, at_least=3, wait=10) as batch:
        got.append(batch.values)
        batch.done()
firsts = [[int(value[0]) for value in each] for each in got]
rig.verdict(firsts != [[0, 1, 2]] * 4, f"they came back as {firsts}")
