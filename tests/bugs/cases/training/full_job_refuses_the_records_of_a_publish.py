"""A publish has stored all its shards when tiny objects take the last bytes of the job's limit.
Looks for its being `Full` for a small record, though its end would free the older set of 64 MiB.
--control puts no such objects.
"""

# marks: open

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

node = rig.Node(256, **rig.LEAN)
c, tensor = node.client(), np.ones(64 * rig.MiB, np.uint8)
c.create_job("job/", limit=129 * rig.MiB)
weights.publish(c, "job/policy", {"w": tensor})


def tensors():
    yield "w", tensor
    rig.until(lambda: c.jobs()["job/"]["kept_bytes"] > 128 * rig.MiB, 20, "the storing of shards")
    rewards = (f"job/reward/{n}" for n in range(40_000))
    if not rig.CONTROL and not rig.fill(c, rewards, b"0.5", keep=True):
        rig.setup_failed("the job is not full")


try:
    weights.publish(node.client(), "job/policy", tensors(), wait=2)
except leasehold.Full as error:
    rig.verdict(True, error)
rig.verdict(False, "it was published")
