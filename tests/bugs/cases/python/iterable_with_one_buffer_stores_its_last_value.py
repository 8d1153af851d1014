"""An IterableDataset, whose `__iter__` fills one buffer for each value, is given to `put_many`.
Looks for keys and items that all have the last value. --control gives `iter()` of it.
"""

import numpy as np
from torch.utils.data import DataLoader, IterableDataset

from leasehold import tensors
from tests.bugs import rig

KEYS = ["0", "1", "2"]


class Rollouts(IterableDataset):
    def __init__(self, *, keyed):
        self.keyed, self.buffer = keyed, np.zeros(1, np.uint8)

    def __iter__(self):
        for number, key in enumerate(KEYS):
            self.buffer[0] = number
            yield (key, self.buffer) if self.keyed else self.buffer


given = iter if rig.CONTROL else lambda values: values
c, got = rig.Node(64).client(), []
c.put_many(given(Rollouts(keyed=True)))
got.append(c.get_many(KEYS))
tensors.put_many(c, given(Rollouts(keyed=True)))
got.append(tensors.get_many(c, KEYS))
for values in Rollouts(keyed=False), DataLoader(Rollouts(keyed=False), batch_size=None):
    c.queue("q").put_many(given(values))
    with c.queue("q").take(3, at_least=3, wait=10) as batch:
        got.append(batch.values)
        batch.done()
firsts = [[int(value[0]) for value in each] for each in got]
rig.verdict(firsts != [[0, 1, 2]] * 4, f"they came back as {firsts}")
