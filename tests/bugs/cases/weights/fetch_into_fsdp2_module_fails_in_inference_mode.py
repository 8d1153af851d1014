"""An FSDP2 sampler fetches into its module under `torch.inference_mode`.
Looks for the fetch raising. --control fetches under `no_grad`.
"""

import torch
from torch import nn
from torch.distributed.fsdp import fully_shard

from leasehold import weights
from tests.bugs import rig

from . import _ranks

c, trainer = rig.Node(16, **rig.LEAN).client(), nn.Linear(4, 4)
sampler = nn.Linear(4, 4)
fully_shard(sampler, mesh=_ranks.join(rig.folder(), 0, 1))
weights.publish(c, "policy", trainer.state_dict())
try:
    with torch.no_grad() if rig.CONTROL else torch.inference_mode():
        weights.fetch(c, "policy", into=sampler)
except RuntimeError as error:
    rig.verdict(True, repr(error))
rig.verdict(not sampler.weight.full_tensor().equal(trainer.weight), "the fetch returned")
