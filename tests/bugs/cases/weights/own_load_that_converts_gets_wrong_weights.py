"""Samplers whose load converts the trainer's form to their own, with PyTorch's `state_dict`.
Looks for a fetch into one that computes something else afterwards, or that raises after it wrote.
--control fetches a fresh copy, and gives that to `load_state_dict`.
"""

import torch
from torch import nn

from leasehold import weights
from tests.bugs import rig


class Trainer(nn.Module):
    def __init__(self):
        super().__init__()
        self.a, self.b = (nn.Parameter(torch.rand(4, 4) - 0.5) for _ in "ab")

    def forward(self):
        return self.a - 2 * self.b


class Swapping(Trainer):
    def _load_from_state_dict(self, state, *rest):
        super()._load_from_state_dict({"a": state["b"], "b": state["a"]}, *rest)

    def forward(self):
        return self.b - 2 * self.a


class Transposing(Trainer):
    def _load_from_state_dict(self, state, *rest):
        super()._load_from_state_dict({key: each.t() for key, each in state.items()}, *rest)

    def forward(self):
        return super().forward().t()


class Quantizing(Trainer):
    def __init__(self):
        super().__init__()
        self.a = nn.Parameter(torch.zeros(4, 4, dtype=torch.int8), requires_grad=False)

    def _load_from_state_dict(self, state, *rest):
        if state["a"].is_floating_point():
            state["a"] = (state["a"] * 250).round()
        super()._load_from_state_dict(state, *rest)

    def forward(self):
        return self.a / 250 - 2 * self.b


c, trainer, wrong = rig.Node(16, **rig.LEAN).client(), Trainer(), []
weights.publish(c, "policy", trainer.state_dict())
for kind in Swapping, Transposing, Quantizing:
    sampler = kind()
    try:
        if rig.CONTROL:
            sampler.load_state_dict(weights.fetch(c, "policy").state)
        else:
            weights.fetch(c, "policy", into=sampler)
        if not torch.allclose(sampler(), trainer(), atol=0.01):
            wrong.append(f"{kind.__name__} returned with other values")
    except RuntimeError:
        wrong.append(f"{kind.__name__} raised RuntimeError")
rig.verdict(wrong, f"wrong: {wrong}")
