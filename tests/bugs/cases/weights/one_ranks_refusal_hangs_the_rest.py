"""A shard that lies outside its array is refused on its own rank only; the other ranks are not
told.

Ten rows are cut for two ranks, and rank 1's offset is one too high. In `publish`, rank 0 should
raise InvalidArgument too; it waits out `timeout` (8 s here, 120 s by default) and raises
Unavailable. In `fetch` with a group, it waits in the collective until gloo gives up (8 s here,
30 minutes by default). --control has mistakes that are shared: an offset that is one too low,
and a wrong name.
"""

import datetime
import json
import time

from tests.bugs import rig


def rank_main(addresses, folder, rank):
    import torch
    import torch.distributed as dist

    import leasehold
    from leasehold import weights

    rank, c, report = int(rank), leasehold.Client(addresses), []
    dist.init_process_group("gloo", f"file://{folder}/meet", rank=rank, world_size=2)
    group = dist.new_group(timeout=datetime.timedelta(seconds=8))
    weights.publish(c, "whole", {"w": torch.ones(10)}) if rank == 0 else None
    state = {"w": weights.Shard(torch.ones(5), (10,), (rank * (4 if rig.CONTROL else 6),))}
    into = {"typo": state["w"]} if rig.CONTROL and rank else state
    for call in (
        lambda: weights.publish(
            c, "policy", state, step=1, rank=rank, world_size=2, run="1", timeout=8
        ),
        lambda: weights.fetch(c, "whole", into=into, group=group),
    ):
        dist.barrier()
        began = time.monotonic()
        try:
            call()
            report.append("returned")
        except Exception as error:
            report.append(f"{type(error).__name__} after {time.monotonic() - began:.0f} s")
    dist.barrier()
    rig.say(json.dumps(report))


def main():
    addresses, folder = rig.Node(64, segment=None).address, rig.folder()
    zero, one = [
        json.loads(rig.hear(each, 80))
        for each in [rig.role("rank", addresses, folder, r) for r in range(2)]
    ]
    rig.say("rank 1:", one)
    return all(
        each.startswith("InvalidArgument") for each in zero + one
    ), f"rank 0's publish: {zero[0]}; its fetch: {zero[1]}"


rig.run(main, {"rank": rank_main})
