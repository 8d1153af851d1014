"""A model keeps its old weights, with no error, if its tensors are given in a TensorDict.

Two ranks hold an FSDP2 model, and keep its shards in a `TensorDict`. They run a forward and fetch.
The fetch gives the new version, and the next forward has the old weights. A plain model's state
dict from before `model.half()` is not refused in a `TensorDict` either, nor in a dataclass or a
`UserDict`.
--control gives the same tensors in dicts.
"""

# marks: open

import collections
import dataclasses
import json

from tests.bugs import rig

from . import _ranks


@dataclasses.dataclass
class Models:
    actor: dict


def rank_main(addresses, folder, rank):
    import torch
    from tensordict import TensorDict
    from torch.distributed.fsdp import fully_shard

    import leasehold
    from leasehold import weights

    mesh, c, report = _ranks.join(folder, rank, 2), leasehold.Client(addresses), {}

    def net(seed):
        torch.manual_seed(seed)
        return torch.nn.Linear(8, 8)

    def outcome(name, into, model, x):
        try:
            assert weights.fetch(c, name, into=into)
        except leasehold.InvalidArgument:
            return "refused"
        is_new = torch.allclose(model(x).float(), net(0)(x.float()), atol=0.01)
        return "new" if is_new else "OLD"

    torch.set_grad_enabled(False)
    if rank == "0":
        weights.publish(c, "policy", net(0).state_dict())
        weights.publish(c, "models", {"actor": net(0).state_dict()})
    torch.distributed.barrier()
    x, sampler = torch.ones(1, 8), fully_shard(net(1), mesh=mesh)
    into = (dict if rig.CONTROL else TensorDict)(sampler.state_dict())
    sampler(x)
    report["FSDP2, TensorDict"] = outcome("policy", into, sampler, x)
    for name, kind in ("policy", TensorDict), ("policy", collections.UserDict), ("models", Models):
        sampler = net(1)
        state = sampler.state_dict()
        plain = dict(state) if name == "policy" else {"actor": state}
        into = plain if rig.CONTROL else kind(state)
        report[f"half, {kind.__name__}"] = outcome(name, into, sampler.half(), x.half())
    rig.say(json.dumps(report))
    torch.distributed.barrier()


def main():
    reports = _ranks.reports(2, rig.Node(64, segment=None).address)
    return not any("OLD" in each.values() for each in reports), f"after a fetch: {reports[0]}"


rig.run(main, {"rank": rank_main})
