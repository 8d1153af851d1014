"""Looks for a fetch into a module that raises after it wrote, or returns with other values.
--control leaves out each module's trigger.
"""

import torch
from torch import nn

import leasehold
from leasehold import weights
from tests.bugs import rig

TRIGGER = not rig.CONTROL


class Policy(nn.Module):
    def __init__(self, is_sampler):
        super().__init__()
        self.actor, self.critic = nn.Linear(4, 4), nn.Linear(4, 4)


class Normalizing(Policy):
    """The sampler's forward, in inference mode, has assigned its running mean."""

    def __init__(self, is_sampler):
        super().__init__(is_sampler)
        self.register_buffer("mean", torch.randn(4))
        with torch.inference_mode(is_sampler and TRIGGER):
            self.mean = 0.9 * self.mean + 0.1


class Forwarding(Policy):
    """It saves a part, and its method passes `strict` on without naming it."""

    def state_dict(self, **options):
        return {k: v for k, v in super().state_dict(**options).items() if "actor" in k}

    if TRIGGER:

        def load_state_dict(self, *arguments, **options):
            return super().load_state_dict(*arguments, **options)


class Nested(Policy):
    def state_dict(self):
        return {"actor": self.actor.state_dict(), "critic": self.critic.state_dict()}

    def load_state_dict(self, state):
        self.actor.load_state_dict(state["actor"])
        self.critic.load_state_dict(state["critic"])


class OtherShape(Nested if TRIGGER else Policy):
    def __init__(self, is_sampler):
        super().__init__(is_sampler)
        self.critic = nn.Linear(4, 5 if is_sampler else 4)


class TiedInSampler(Nested if TRIGGER else Policy):
    def __init__(self, is_sampler):
        super().__init__(is_sampler)
        if is_sampler:
            self.critic.weight = self.actor.weight


c, wrong = rig.Node(16, **rig.LEAN).client(), []
for kind in Normalizing, Forwarding, OtherShape, TiedInSampler:
    trainer, sampler = kind(False), kind(True)
    weights.publish(c, "policy", trainer.state_dict())
    before = sampler.actor.weight.clone()
    try:
        weights.fetch(c, "policy", into=sampler)
        if not torch.equal(sampler.actor.weight, trainer.actor.weight):
            wrong.append(f"{kind.__name__} returned with other values")
    except (leasehold.InvalidArgument, RuntimeError) as error:
        if not torch.equal(sampler.actor.weight, before):
            wrong.append(f"{kind.__name__} wrote, and raised {type(error).__name__}")
rig.verdict(wrong, f"wrong: {wrong}")
