"""On a mesh whose ranks are not in rising order, rows are published and fetched in wrong places.

Four ranks use `DeviceMesh("cpu", [0, 2, 1, 3])`, once with FSDP2 and once with tensor parallelism.
Each model computes correctly, and `full_tensor()` gives its true weights. `publish` succeeds, and
stores two ranks' rows swapped. `fetch(into=model)` gives a version, and a model that is wrong.
--control uses the mesh [0, 1, 2, 3].
"""

import json

from tests.bugs import rig

from . import _ranks


def rank_main(addresses, folder, rank):
    import torch
    from torch.distributed.device_mesh import DeviceMesh
    from torch.distributed.fsdp import fully_shard
    from torch.distributed.tensor import Replicate
    from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module

    import leasehold
    from leasehold import weights

    _ranks.join(folder, rank, 4)
    mesh = DeviceMesh("cpu", [0, 1, 2, 3] if rig.CONTROL else [0, 2, 1, 3])
    c, x, report = leasehold.Client(addresses), torch.ones(1, 8), {}
    ways = {
        "FSDP2": lambda net: fully_shard(net, mesh=mesh),
        "TP": lambda net: parallelize_module(
            net, mesh, ColwiseParallel(output_layouts=Replicate())
        ),
    }

    def net(seed):
        torch.manual_seed(seed)
        return torch.nn.Linear(8, 8)

    def outcome(is_right):
        try:
            return "right" if is_right() else "WRONG"
        except (TypeError, leasehold.InvalidArgument):
            return "refused"

    def publishes():
        weights.publish(c, "policy", trainer.state_dict(), step=step, run="1")
        return torch.equal(weights.fetch(c, "policy").state["weight"], net(0).weight)

    def fetches():
        assert weights.fetch(c, "whole", into=sampler)
        return torch.allclose(sampler(x), net(0)(x))

    torch.set_grad_enabled(False)
    if rank == "0":
        weights.publish(c, "whole", net(0).state_dict())
    for step, (way, shard) in enumerate(ways.items()):  # noqa: B007
        trainer, sampler = shard(net(0)), shard(net(1))
        assert torch.allclose(trainer(x), net(0)(x))
        assert torch.equal(trainer.state_dict()["weight"].full_tensor(), net(0).weight)
        report[f"{way} publish"], report[f"{way} fetch"] = outcome(publishes), outcome(fetches)
    rig.say(json.dumps(report))
    torch.distributed.barrier()


def main():
    reports = _ranks.reports(4, rig.Node(64, segment=None).address)
    return not any("WRONG" in each.values() for each in reports), f"{reports[0]}"


rig.run(main, {"rank": rank_main})
