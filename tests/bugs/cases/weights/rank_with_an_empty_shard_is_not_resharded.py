"""After a fetch into FSDP2's shards, a rank with no rows of a unit goes on with the old weights.

A critic's blocks are sharded one by one over two ranks, and the root keeps the value head, which
has one row. Both ranks run a forward, and fetch into the state dict that they keep. Rank 0
reshards the root and rank 1 does not, so their next forwards make different collective calls.
--control gives the head two rows.
"""

# marks: open

import json
import os

from tests.bugs import rig

from . import _ranks


def rank_main(addresses, folder, rank):
    import torch
    from torch.distributed.fsdp import fully_shard

    import leasehold
    from leasehold import weights

    mesh, c, x = _ranks.join(folder, rank, 2, 30), leasehold.Client(addresses), torch.ones(1, 8)

    def net(seed):
        torch.manual_seed(seed)
        head = torch.nn.Linear(8, 2 if rig.CONTROL else 1)
        return torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.Linear(8, 8), head)

    torch.set_grad_enabled(False)
    if rank == "0":
        weights.publish(c, "critic", net(0).state_dict())
    torch.distributed.barrier()
    model = net(1)
    for unit in model[0], model[1], model:
        fully_shard(unit, mesh=mesh)
    state = model.state_dict()
    assert torch.allclose(model(x), net(1)(x))
    try:
        assert weights.fetch(c, "critic", into=state)
    except leasehold.InvalidArgument:
        rig.say("refused\nrefused")
        os._exit(0)
    rig.say("fetched")
    try:
        rig.say("new" if torch.allclose(model(x), net(0)(x)) else "WRONG")
    except RuntimeError as error:
        rig.say(json.dumps(str(error)[-60:]))
    os._exit(0)


def main():
    address, folder = rig.Node(64, segment=None).address, rig.folder()
    ranks = [rig.role("rank", address, folder, rank) for rank in range(2)]
    if {rig.hear(each, 60) for each in ranks} - {"fetched", "refused"}:
        rig.setup_failed("a rank did not fetch")
    said = [rig.hear(each, 45) or f"exit {each.wait(5)}" for each in ranks]
    return {*said} <= {"new", "refused"}, f"each rank's forward after the fetch: {said}"


rig.run(main, {"rank": rank_main})
