"""Separate tensors of an iterator come back from `fetch` as one memory, if their values were equal.

A trainer publishes a new model, whose LoRA `B` matrices are all zeros, through one reused buffer.
A second trainer starts from `fetch(...).state`. Its three `B`s are one tensor, so one step of SGD
gives other weights than the same step on the first trainer.
--control publishes the same values as a dict.
"""

# marks: open

import collections

import torch

from leasehold import weights
from tests.bugs import rig


class Lora(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.A = torch.nn.Parameter(torch.randn(4, 16))
        self.B = torch.nn.Parameter(torch.zeros(16, 4))

    def forward(self, x):
        return x + x @ self.A.T @ self.B.T


def model():
    return torch.nn.Sequential(Lora(), Lora(), Lora())


def through_one_buffer(state):
    buffer = torch.empty(64)
    for name, tensor in state.items():
        yield name, buffer.view(tensor.shape).copy_(tensor)


def train(net):
    net(torch.ones(2, 16)).square().sum().backward()
    torch.optim.SGD(net.parameters(), lr=0.01).step()
    return net.state_dict()


def main():
    node = rig.Node(64, segment=None)
    torch.manual_seed(0)
    first, second = model(), model()
    state = first.state_dict()
    weights.publish(node.client(), "policy", state if rig.CONTROL else through_one_buffer(state))
    fetched = weights.fetch(node.client(), "policy").state
    names = collections.defaultdict(list)
    for name, tensor in fetched.items():
        names[tensor.data_ptr()].append(name)
    shared = [each for each in names.values() if len(each) > 1]
    second.load_state_dict(fetched, assign=True)
    ours, theirs = train(first), train(second)
    wrong = [name for name in ours if not torch.equal(ours[name], theirs[name])]
    return not wrong, f"one memory: {shared}; {len(wrong)} of 6 tensors differ after the same step"


rig.run(main)
