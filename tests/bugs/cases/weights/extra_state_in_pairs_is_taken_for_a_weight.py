"""In a list of pairs, a module's `_extra_state` is treated as any other tensor.

A layer keeps a scale as extra state. A fetch into `list(model.state_dict().items())` gives a
version, and the model has the new weights with its old scale. And publishing such a list with
`dtype=torch.bfloat16` rounds the scale, which `dtype` is to leave alone.
--control gives dicts.
"""

# marks: open

import torch

import leasehold
from leasehold import weights
from tests.bugs import rig


class Scaled(torch.nn.Linear):
    def __init__(self, scale):
        super().__init__(8, 8)
        self.scale = scale

    def get_extra_state(self):
        return torch.tensor(self.scale)

    def set_extra_state(self, state):
        self.scale = state.item()


def state_of(model):
    return (dict if rig.CONTROL else list)(model.state_dict().items())


def main():
    c, trainer, sampler = rig.Node(64, segment=None).client(), Scaled(1001.0), Scaled(1.0)
    weights.publish(c, "policy", state_of(trainer))
    try:
        assert weights.fetch(c, "policy", into=state_of(sampler))
        fetched = sampler.scale
    except leasehold.InvalidArgument:
        fetched = "refused"
    weights.publish(c, "policy", state_of(trainer), dtype=torch.bfloat16)
    stored = dict(weights.stream(c, "policy"))["_extra_state"].item()
    return (
        fetched in (1001, "refused") and stored == 1001,
        f"the scale is 1001; the sampler's after its fetch: {fetched}; stored with dtype: {stored}",
    )


rig.run(main)
