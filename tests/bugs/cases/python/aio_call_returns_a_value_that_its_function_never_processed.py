"""A function under aio.call gets a reads=1 rollout, scales its rewards in place, and returns it.
A rival has that rollout first, and the producer puts the next. The await takes the changed value
for one that was returned as it came, gets the key again, and gives the next rollout unscaled, as if
the function had returned it. It should raise LeaseInvalid. The control returns a changed copy.
"""

# marks: open

import asyncio

import numpy as np

import leasehold
from leasehold import aio, tensors
from tests.bugs import rig

RIVAL = """
import sys, numpy as np, leasehold
from leasehold import tensors
client = leasehold.Client(sys.argv[1])
tensors.get(client, "rollout")
tensors.put(client, "rollout", {"rewards": np.full(4, 200.0)}, reads=1)
"""

node = rig.Node(32, **rig.LEAN)
client, others = node.client(), node.client()
tensors.put(others, "rollout", {"rewards": np.full(4, 100.0)}, reads=1)


def prepare():
    rollout = tensors.get(client, "rollout")
    rollout["rewards"] /= 100
    rollout["scaled"] = True
    rig.python(RIVAL, node.address).wait()
    return dict(rollout) if rig.CONTROL else rollout


try:
    result = asyncio.run(aio.call(prepare))
except leasehold.LeaseInvalid as error:
    rig.verdict(False, repr(error))
rig.verdict(result is not None and "scaled" not in result, f"the await gave {result}")
