"""A trainer decodes a rollout from a view and scales a tensor in place, which ends its process with
SIGSEGV. It should get an exception or a private copy, and the stored value must not change. The
control scales a clone.
"""

# marks: open

import torch

from leasehold import tensors
from tests.bugs import rig

TRAINER = """
import sys, leasehold, torch
from leasehold import tensors
with leasehold.Client(sys.argv[1]).lease("rollout") as lease, lease.view() as view:
    rewards = tensors.decode(view)["rewards"]
    (rewards.clone() if sys.argv[2] == "clone" else rewards).mul_(2)
"""

node = rig.Node(32, **rig.FEW_THREADS)
client = node.client()
tensors.put(client, "rollout", {"rewards": torch.ones(10_000)}, keep=True)
code, _ = rig.user_program(TRAINER, node.address, "clone" if rig.CONTROL else "itself")
is_intact = bool((tensors.get(client, "rollout")["rewards"] == 1).all())
rig.verdict(
    code is None or code < 0 or not is_intact,
    f"the trainer ended with {code}; the stored value is intact: {is_intact}",
)
