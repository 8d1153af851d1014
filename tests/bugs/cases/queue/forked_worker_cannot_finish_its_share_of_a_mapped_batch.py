"""A trainer takes with view=True, and gives each of two forked workers a share as its argument.
They read their items, whose leases the trainer is renewing, but `done` raises LeaseInvalid: the
share has kept the parent's views, and checks them. So the items are trained again. --control takes
copies.
"""

# marks: open

import multiprocessing

import numpy as np

from tests.bugs import rig


def train_on(share):
    assert all(value["rewards"].sum() == 50_000 for value in share.values)
    share.done()


q = rig.Node(64, **rig.FEW_THREADS).client().queue("job/rollouts")
q.put_many([{"rewards": np.ones(50_000)}] * 4)
with q.take(4, at_least=4, wait=5, view=not rig.CONTROL) as batch:
    for rank in range(2):
        worker = multiprocessing.get_context("fork").Process(target=train_on, args=[batch[rank::2]])
        worker.start()
        worker.join()
again = len(q.take(4, at_least=4, wait=1))
rig.verdict(again, f"{again} of 4 items that the workers had trained were delivered again")
