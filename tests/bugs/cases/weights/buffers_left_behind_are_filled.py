"""A state dict from before `model.bfloat16()` is accepted, if only the model's buffers moved.

The model has bf16 parameters and an fp32 buffer of scales. Its state dict is taken, the model is
cast to bf16, and that very dict is fetched into. The fetch gives a version, and the model has the
new weights with the old scales.
--control has the scales as a parameter.
"""

# marks: open

import torch

import leasehold
from leasehold import weights
from tests.bugs import rig


def net(seed):
    torch.manual_seed(seed)
    layer, scales = torch.nn.Linear(8, 8, dtype=torch.bfloat16), torch.rand(8)
    if rig.CONTROL:
        layer.scales = torch.nn.Parameter(scales)
    else:
        layer.register_buffer("scales", scales)
    return layer


def main():
    c = rig.Node(64, segment=None).client()
    published = net(0).bfloat16().state_dict()
    weights.publish(c, "policy", published)
    model = net(1)
    state = model.state_dict()
    model.bfloat16()
    try:
        assert weights.fetch(c, "policy", into=state)
    except leasehold.InvalidArgument:
        return True, "refused"
    old = [k for k, v in model.state_dict().items() if not torch.equal(v, published[k])]
    return not old, f"the fetch gave a version; of {[*published]} the model has the old {old}"


rig.run(main)
