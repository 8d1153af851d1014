"""Samplers that unmerge an adapter before they load. One's load has `functools.wraps`, and one
keeps the adapter in a plain attribute that it saves itself. Looks for a fetch that returns, with
other weights than the trainer's. --control gives a fresh copy to `load_state_dict`.
"""

import functools

import torch
from torch import nn

from leasehold import weights
from tests.bugs import rig


class Wrapped(nn.Module):
    def __init__(self):
        super().__init__()
        self.w, self.delta = nn.Parameter(torch.rand(4)), nn.Parameter(torch.rand(4))
        self.merged = False

    def merge(self):
        self.w.data += self.delta.data
        self.merged = True

    @functools.wraps(nn.Module.load_state_dict)
    def load_state_dict(self, *args, **options):
        if self.merged:
            self.w.data -= self.delta.data
            self.merged = False
        return super().load_state_dict(*args, **options)

    def forward(self):
        return self.w + (0 if self.merged else self.delta)


class Attribute(nn.Module):
    """It saves only its adapter, which is always merged into a frozen base."""

    def __init__(self):
        super().__init__()
        self.delta = torch.rand(4)
        self.register_buffer("w", 1 + self.delta, persistent=False)

    def merge(self):
        pass

    def _save_to_state_dict(self, state, prefix, keep_vars):
        state[prefix + "delta"] = self.delta

    def _load_from_state_dict(self, state, prefix, *rest):
        self.w += state[prefix + "delta"] - self.delta
        self.delta.copy_(state[prefix + "delta"])

    def forward(self):
        return self.w


c, wrong = rig.Node(16, **rig.LEAN).client(), []
for kind in Wrapped, Attribute:
    trainer, sampler = kind(), kind()
    sampler.merge()
    weights.publish(c, kind.__name__, trainer.state_dict())
    if rig.CONTROL:
        sampler.load_state_dict(weights.fetch(c, kind.__name__).state)
    else:
        weights.fetch(c, kind.__name__, into=sampler)
    if not torch.allclose(sampler(), trainer(), atol=1e-5):
        wrong.append(kind.__name__)
rig.verdict(wrong, f"returned with other values: {wrong}")
