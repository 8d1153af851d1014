"""A model's state dict leaves out its frozen base, as for LoRA. Looks for a fetch into the model
that raises and has changed it. --control saves the base too.
"""

import torch

from leasehold import weights
from tests.bugs import rig


class Tuned(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.base, self.adapter = torch.nn.Linear(4, 4), torch.nn.Linear(4, 4)

    def state_dict(self, *arguments, **options):
        state = super().state_dict(*arguments, **options)
        return {k: v for k, v in state.items() if rig.CONTROL or not k.startswith("base.")}


c, model = rig.Node(32, **rig.LEAN).client(), Tuned()
before = model.adapter.weight.detach().clone()
weights.publish(c, "policy", Tuned().state_dict())
try:
    weights.fetch(c, "policy", into=model)
except Exception as error:
    changed = not torch.equal(model.adapter.weight, before)
    rig.verdict(changed, f"it raised {type(error).__name__}; the model has changed: {changed}")
rig.verdict(False, "the fetch returned")
