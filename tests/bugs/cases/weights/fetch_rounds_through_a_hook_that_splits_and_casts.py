"""`into=model` rounds fp32 weights through fp16, if the model's hook splits as well as casts.

The model saves its fused weight as two halves in fp16, and joins them in a load. Its own
`load_state_dict` of the published fp32 state is exact. --control splits, and does not cast.
"""

import torch

from leasehold import weights
from tests.bugs import rig


def split(module, state, prefix, metadata):
    halves = state.pop("weight").chunk(2)
    state["gate"], state["up"] = (x.clone() if rig.CONTROL else x.half() for x in halves)


def join(module, state, *_):
    state["weight"] = torch.cat([state.pop("gate"), state.pop("up")])


def model():
    made = torch.nn.Linear(16, 32, bias=False)
    made.register_state_dict_post_hook(split)
    made.register_load_state_dict_pre_hook(join)
    return made


def main():
    c, fetched, loaded = rig.Node(64).client(), model(), model()
    weights.publish(c, "policy", {"gate": torch.randn(16, 16), "up": torch.randn(16, 16)})
    loaded.load_state_dict(weights.fetch(c, "policy").state)
    weights.fetch(c, "policy", into=fetched)
    wrong = int((fetched.weight != loaded.weight).sum())
    return not wrong, f"{wrong} of 512 weights are not as published"


rig.run(main)
