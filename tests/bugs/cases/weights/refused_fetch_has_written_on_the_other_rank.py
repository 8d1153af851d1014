"""Every rank of a sampler raises InvalidArgument, and its model is half new and half old.

Two pipeline stages fetch as one group. The second has a layer whose extra state, a tensor, has
changed, so its fetch is refused, as documented. The first raises InvalidArgument too, which says
that it has written nothing. But it has the new weights.
--control has the extra state as a number, which is refused as well.
"""

# marks: open

import json

from tests.bugs import rig

from . import _ranks


def rank_main(addresses, folder, rank):
    import torch

    import leasehold
    from leasehold import weights

    _ranks.join(folder, rank, 2)
    c = leasehold.Client(addresses)

    class Scaled(torch.nn.Linear):
        def get_extra_state(self):
            return self.scale if rig.CONTROL else torch.tensor(self.scale)

    def stages(seed):
        torch.manual_seed(seed)
        layers = {"0": torch.nn.Linear(8, 8), "1": Scaled(8, 8)}
        layers["1"].scale = 1.5 + seed
        return layers

    if rank == "0":
        weights.publish(c, "policy", torch.nn.ModuleDict(stages(0)).state_dict())
    torch.distributed.barrier()
    stage = torch.nn.ModuleDict({rank: stages(1)[rank]})
    before = stage[rank].weight.clone()
    try:
        weights.fetch(c, "policy", into=stage.state_dict(), group=torch.distributed.group.WORLD)
        outcome = "a version"
    except leasehold.Error as error:
        outcome = type(error).__name__
    rig.say(json.dumps([outcome, "old" if torch.equal(stage[rank].weight, before) else "written"]))
    torch.distributed.barrier()


def main():
    reports = _ranks.reports(2, rig.Node(64, segment=None).address)
    return ["InvalidArgument", "written"] not in reports, f"each rank's fetch: {reports}"


rig.run(main, {"rank": rank_main})
