"""If the trainer published Parameters, a fetch fills the sampler's model and raises RuntimeError.

The trainer publishes `model.named_parameters()`. One sampler's model was made in inference mode.
Another's has a subclass of Parameter, as vLLM's have. Each fetch writes the weights and then
raises, so the sampler never learns a version.
--control publishes the state dict.
"""

# marks: open

import torch

import leasehold
from leasehold import weights
from tests.bugs import rig


class ModelWeight(torch.nn.Parameter):
    pass


def main():
    c, trainer = rig.Node(64, segment=None).client(), torch.nn.Linear(8, 8)
    weights.publish(
        c, "policy", trainer.state_dict() if rig.CONTROL else trainer.named_parameters()
    )
    with torch.inference_mode():
        one = torch.nn.Linear(8, 8)
    other = torch.nn.Linear(8, 8)
    other.weight = ModelWeight(other.weight.data, requires_grad=False)
    outcomes = []
    for model, into in (one, one), (other, dict(other.named_parameters())):
        try:
            outcome = weights.fetch(c, "policy", into=into) and "a version"
        except (leasehold.InvalidArgument, RuntimeError) as error:
            rig.say(repr(error))
            outcome = type(error).__name__
        outcomes.append(
            (outcome, "written" if torch.equal(model.weight, trainer.weight) else "old")
        )
    allowed = {("a version", "written"), ("InvalidArgument", "old")}
    return {*outcomes} <= allowed, f"inference mode, and a subclass: {outcomes}"


rig.run(main)
