"""A sampler serves with its LoRA adapter merged. Its `load_state_dict` unmerges, loads and merges.
Looks for a fetch that returns a version while the model is not that version.
--adapter saves only the adapter. --reset has a method that first resets the parameters instead.
--control fetches a fresh copy, and gives that to the same method.
"""

import sys

import torch

from leasehold import weights
from tests.bugs import rig


class Lora(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.base, self.is_merged = torch.nn.Parameter(torch.eye(4)), False
        self.a, self.b = (torch.nn.Parameter(torch.randn(4, 4)) for _ in "ab")

    def weight(self):
        return self.base if self.is_merged else self.base + self.b @ self.a

    @torch.no_grad()
    def merge(self, on):
        self.base += (on - self.is_merged) * self.b @ self.a
        self.is_merged = on

    def state_dict(self, **options):
        state = super().state_dict(**options)
        return {key: state[key] for key in "ab"} if "--adapter" in sys.argv else state

    def load_state_dict(self, state, strict=False):
        self.merge(False)
        if "--reset" in sys.argv:
            torch.nn.init.zeros_(self.b)
        super().load_state_dict(state, strict=False)
        self.merge("--reset" not in sys.argv)


c, sampler, errors = rig.Node(16, **rig.LEAN).client(), Lora(), []
for _ in range(3):
    trainer = Lora()
    weights.publish(c, "policy", trainer.state_dict())
    if rig.CONTROL:
        sampler.load_state_dict(weights.fetch(c, "policy").state)
    else:
        weights.fetch(c, "policy", into=sampler)
    errors.append(round((sampler.weight() - trainer.weight()).abs().max().item(), 3))
rig.verdict(any(errors), f"each fetch returned, and the weights were off by {errors}")
