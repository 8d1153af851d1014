"""Tied tensors that are published by an iterator come back untied.
--control publishes a dict of the same pairs.
"""

import torch

from leasehold import weights
from tests.bugs import rig


def main():
    client = rig.Node(64).client()
    model = torch.nn.Sequential(torch.nn.Embedding(16, 8), torch.nn.Linear(8, 16, bias=False))
    model[1].weight = model[0].weight
    ways = {
        "state_dict": iter(model.state_dict().items()),
        "parameters": model.named_parameters(remove_duplicate=False),
        "detached": ((n, p.detach()) for n, p in model.named_parameters(remove_duplicate=False)),
    }
    tied = {}
    for way, pairs in ways.items():
        weights.publish(client, "policy", dict(pairs) if rig.CONTROL else pairs)
        state = weights.fetch(client, "policy").state
        tied[way] = state["0.weight"].data_ptr() == state["1.weight"].data_ptr()
    return all(tied.values()), f"tied: {tied}"


rig.run(main)
