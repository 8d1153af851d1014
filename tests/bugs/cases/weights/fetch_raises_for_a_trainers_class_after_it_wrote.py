"""A trainer publishes a dataclass of its own script, as metadata or beside the model. A sampler
asks only for the tensors. Looks for a fetch that raises, and has changed the model all the same.
--control publishes dicts.
"""

import torch

import leasehold
from leasehold import weights
from tests.bugs import rig

TRAINER = """
import dataclasses, sys, torch, leasehold
from leasehold import weights

@dataclasses.dataclass
class Progress:
    epoch: int

c, state = leasehold.Client(sys.argv[1]), torch.nn.Linear(4, 4).state_dict()
progress = {"epoch": 1} if sys.argv[2] == "True" else Progress(1)
weights.publish(c, "in_metadata", state, metadata=progress)
weights.publish(c, "in_state", {**state, "progress": progress})
"""

node, outcomes = rig.Node(32), {}
if (ended := rig.user_program(TRAINER, node.address, rig.CONTROL))[0] != 0:
    rig.setup_failed(ended)
for name in "in_metadata", "in_state":
    model = torch.nn.Linear(4, 4)
    before = model.weight.detach().clone()
    try:
        weights.fetch(node.client(), name, into=model)
    except (TypeError, leasehold.InvalidArgument) as error:
        outcomes[name] = repr(error), not torch.equal(model.weight, before)
is_wrong = any(changed for _, changed in outcomes.values())
rig.verdict(is_wrong, f"the errors, and whether the model had changed: {outcomes}")
