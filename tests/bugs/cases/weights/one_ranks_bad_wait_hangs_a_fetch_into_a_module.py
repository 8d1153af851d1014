"""With `into=model`, a rank whose arguments are refused does not tell the others, which hang.

Two ranks of an FSDP2 sampler fetch. Rank 1's `wait` is just below 0, as from a deadline that has
passed, and it raises InvalidArgument. Rank 0 stays in a collective call for the group's timeout.
--control passes the model's state dict.
"""

# marks: open

import sys

from tests.bugs import rig

from . import _ranks


def rank_main(address, folder, rank):
    import torch
    from torch.distributed.fsdp import fully_shard

    import leasehold
    from leasehold import weights

    model = fully_shard(torch.nn.Linear(8, 8), mesh=_ranks.join(folder, rank, 2, 600))
    c, into = leasehold.Client(address), model.state_dict() if rig.CONTROL else model
    rig.say("ready")
    try:
        rig.say(weights.fetch(c, "policy", into=into, wait=0.01 if rank == "0" else -0.01))
    except leasehold.InvalidArgument:
        rig.say("InvalidArgument")
    sys.stdin.readline()  # Its exit would wake the other rank.


def main():
    address, folder = rig.Node(64, segment=None).address, rig.folder()
    ranks = [rig.role("rank", address, folder, rank) for rank in range(2)]
    for each in ranks:
        rig.ready(each)
    said = [rig.hear(each, 25) or "hangs" for each in ranks]
    return "hangs" not in said, f"each rank's fetch after 25 s: {said}"


rig.run(main, {"rank": rank_main})
