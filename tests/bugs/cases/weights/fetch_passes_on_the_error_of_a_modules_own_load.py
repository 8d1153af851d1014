"""A module's own `load_state_dict` raises, before or after it has loaded. Looks for a fetch that
raises anything but `Unavailable`, or that has itself changed the module. --control: none raises.
"""

import torch

import leasehold
from leasehold import weights
from tests.bugs import rig


class Checking(torch.nn.Linear):
    loads_first = False

    def load_state_dict(self, state):
        if self.loads_first or rig.CONTROL:
            super().load_state_dict(state)
        if not rig.CONTROL:
            raise KeyError("scale")


c, wrong = rig.Node(16, **rig.LEAN).client(), []
trainer = Checking(4, 4)
weights.publish(c, "policy", trainer.state_dict())
for loads_first in False, True:
    sampler = Checking(4, 4)
    sampler.loads_first = loads_first
    try:
        weights.fetch(c, "policy", into=sampler)
        wrong += [] if rig.CONTROL else ["it returned"]
    except leasehold.Unavailable as error:
        if not isinstance(error.__cause__, KeyError):
            wrong.append("the cause is lost")
        if torch.equal(sampler.weight, trainer.weight) != loads_first:
            wrong.append("the fetch wrote")
    except KeyError:
        wrong.append("KeyError")
rig.verdict(wrong, f"wrong: {wrong}")
