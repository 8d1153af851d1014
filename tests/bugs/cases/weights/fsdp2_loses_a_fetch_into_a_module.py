"""`fetch(into=module)` gives a version, and an FSDP2 model goes on with its old weights.

One model has a head that is tied to its first layer. After a forward, `into=head` fills the
gathered copy, which the next reshard drops. Another has begun `unshard(async_op=True)`, and its
next forward uses what that gathered before the fetch.
--control reshards the first before the fetch, and lets the second finish gathering.
"""

# marks: open

import json

from tests.bugs import rig

from . import _ranks


def rank_main(address, folder, rank):
    import torch
    from torch.distributed.fsdp import fully_shard

    import leasehold
    from leasehold import weights

    mesh, c, x = _ranks.join(folder, rank, 2), leasehold.Client(address), torch.ones(1, 8)
    torch.set_grad_enabled(False)

    def net(seed):
        torch.manual_seed(seed)
        layers = torch.nn.Sequential(*(torch.nn.Linear(8, 8, bias=False) for _ in range(2)))
        layers[1].weight = layers[0].weight
        return layers

    def outcome(model, name, into, then):
        try:
            assert weights.fetch(c, name, into=into)
        except leasehold.InvalidArgument:
            return "refused"
        then()
        return "new" if torch.allclose(model(x), net(0)(x)) else "OLD"

    if rank == "0":
        weights.publish(c, "head", net(0)[1].state_dict())
        weights.publish(c, "policy", net(0).state_dict())
    one, other = fully_shard(net(1), mesh=mesh), fully_shard(net(1), mesh=mesh)
    one(x), other(x), other.reshard()
    gathering = other.unshard(async_op=True)
    if rig.CONTROL:
        one.reshard(), gathering.wait()
    report = {"tied head": outcome(one, "head", one[1], one.reshard)}
    report["gathering"] = outcome(other, "policy", other, lambda: None)
    rig.say(json.dumps(report))
    torch.distributed.barrier()


def main():
    reports = _ranks.reports(2, rig.Node(64, segment=None).address)
    return "OLD" not in str(reports), f"the forward after the fetch: {reports[0]}"


rig.run(main, {"rank": rank_main})
