"""A sampler that holds a set of deltas cannot finish once the weights are removed.

The trainer publishes bf16 with `deltas`, and the sampler's model is fp32, or has had a tensor
changed. It is one step behind, and holds the last set. The trainer then calls `weights.remove`,
after which "readers who have begun still finish". The fetch raises Unavailable.
--control publishes without deltas.
"""

# marks: open

import torch

import leasehold
from leasehold import weights
from tests.bugs import rig


def trial(node, dtype):
    trainer, sampler, deltas = node.client(), node.client(), 0 if rig.CONTROL else 8
    state = {name: torch.rand(1 << 20).bfloat16() for name in "ab"}
    into = {name: torch.zeros(1 << 20, dtype=dtype) for name in "ab"}
    weights.publish(trainer, "policy", state, deltas=deltas)
    version = weights.fetch(sampler, "policy", into=into).version
    into["b"][0] += dtype == torch.bfloat16
    for each in state.values():
        each[::50] += 1
    weights.publish(trainer, "policy", state, deltas=deltas)

    def group(own):  # Ranks first meet once each holds the set.
        weights.remove(trainer, "policy")
        return [own]

    try:
        assert weights.fetch(sampler, "policy", into=into, newer_than=version, group=group)
    except leasehold.Unavailable as error:
        return f"Unavailable: {error}"
    return "ok" if all(torch.equal(into[k], state[k].to(dtype)) for k in state) else "WRONG"


def main():
    node = rig.Node(64, segment=None)
    outcomes = [trial(node, dtype) for dtype in (torch.float32, torch.bfloat16)]
    return outcomes == ["ok", "ok"], f"cast: {outcomes[0]}; changed: {outcomes[1]}"


rig.run(main)
