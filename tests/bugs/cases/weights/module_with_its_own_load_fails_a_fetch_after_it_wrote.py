"""Two modules save only their trainable parameters. One has a `load_state_dict(self, state)` to
match, and the other wraps a layer for activation checkpointing. Looks for a fetch that raises, or
leaves them as they were. --control has a module with neither.
"""

import torch
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

from leasehold import weights
from tests.bugs import rig


class Adapter(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.base, self.head = torch.nn.Linear(4, 4), torch.nn.Linear(4, 4)

    def state_dict(self, **options):
        return {k: v for k, v in super().state_dict(**options).items() if k.startswith("head")}


class WithItsOwnLoad(Adapter):
    def load_state_dict(self, state):
        return super().load_state_dict(state, strict=False)


class Checkpointed(Adapter):
    def __init__(self):
        super().__init__()
        self.head = checkpoint_wrapper(self.head)


c, filled = rig.Node(16, **rig.LEAN).client(), []
for kind in [Adapter] if rig.CONTROL else [WithItsOwnLoad, Checkpointed]:
    trainer, sampler = kind(), kind()
    weights.publish(c, "policy", trainer.state_dict())
    try:
        weights.fetch(c, "policy", into=sampler)
    except (TypeError, RuntimeError) as error:
        rig.verdict(True, f"the fetch into {kind.__name__} raised {error!r}")
    filled.append(torch.equal(trainer.head.weight, sampler.head.weight))
rig.verdict(not all(filled), f"the modules were filled: {filled}")
