"""A sampler takes its parameters by `.data`, and then casts its model. Looks for a fetch into them
that succeeds and leaves the model as it was. --control does not cast.
"""

# marks: open

import torch

import leasehold
from leasehold import weights
from tests.bugs import rig

c = rig.Node(32, **rig.LEAN).client()
trained, model = torch.nn.Linear(4, 4), torch.nn.Linear(4, 4)
weights.publish(c, "policy", trained.state_dict(), step=1)
tensors = {name: parameter.data for name, parameter in model.named_parameters()}
if not rig.CONTROL:
    model.double()
try:
    weights.fetch(c, "policy", into=tensors)
except leasehold.InvalidArgument as error:
    rig.verdict(rig.CONTROL, f"the fetch was refused: {error}")
changed = torch.equal(model.weight.float(), trained.weight)
rig.verdict(not changed, f"the fetch succeeded; the model has the new weights: {changed}")
