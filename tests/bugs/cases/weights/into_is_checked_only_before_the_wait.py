"""A fetch that waits in asyncio gives a version, and the model has old weights or garbage.

The sampler starts `fetch(wait=)` as a task, and uses its model meanwhile. It is idle again before
the trainer publishes. After a forward, an FSDP2 model keeps its old weights. After `model.half()`,
so does one that gave its state dict, and one that gave its parameters gets bf16 bits read as fp16.
--control does the same to the model just before the fetch begins.
"""

# marks: open

import asyncio
import json

from tests.bugs import rig

from . import _ranks


def rank_main(addresses, folder, rank):
    import torch
    from torch.distributed.fsdp import fully_shard

    import leasehold
    from leasehold import aio, weights

    mesh, c = _ranks.join(folder, rank, 2), leasehold.Client(addresses)
    torch.set_grad_enabled(False)

    def net(seed):
        torch.manual_seed(seed)
        return torch.nn.Linear(8, 8, dtype=torch.bfloat16)

    def forward(model):
        return model(torch.ones(1, 8, dtype=model.weight.dtype)).float()

    async def outcome(name, model, into, use):
        if rig.CONTROL:
            use(model)
        fetch = asyncio.create_task(aio.call(weights.fetch, c, name, into=into, wait=60))
        await asyncio.sleep(3)
        if not rig.CONTROL:
            use(model)
        torch.distributed.barrier()
        if rank == "0":
            weights.publish(leasehold.Client(addresses), name, net(0).state_dict())
        try:
            assert await fetch
        except leasehold.InvalidArgument:
            return "refused"
        got = forward(model)
        alike = [torch.allclose(got, forward(net(seed)), atol=0.02) for seed in (0, 1)]
        return "new" if alike[0] else "OLD" if alike[1] else "GARBAGE"

    sharded, one, other, half = fully_shard(net(1), mesh=mesh), net(1), net(1), torch.nn.Module.half
    cases = {
        "FSDP2": (sharded, sharded.state_dict(), forward),
        "state": (one, one.state_dict(), half),
        "parameters": (other, dict(other.named_parameters()), half),
    }
    rig.say(json.dumps({name: asyncio.run(outcome(name, *each)) for name, each in cases.items()}))
    torch.distributed.barrier()


def main():
    reports = _ranks.reports(2, rig.Node(64, segment=None).address)
    return all({*each.values()} <= {"new", "refused"} for each in reports), f"{reports[0]}"


rig.run(main, {"rank": rank_main})
