"""FSDP2 over tensor parallelism cannot publish or fetch many uneven sizes, GPT-2's 50,257 rows
among them.

Six ranks in a mesh of 3 x 2 hold one Linear, column-parallel and then fully sharded; it trains.
With 50,257 rows two ranks raise TypeError and the rest wait for their timeout. With 7 rows, a
rank that fetches by itself returns with row 0 in the place of row 6. --control uses 50,258 and 8
rows.
"""

import datetime
import json

from tests.bugs import rig


def rank_main(addresses, folder, rank):
    import torch
    import torch.distributed as dist
    from torch.distributed.fsdp import fully_shard
    from torch.distributed.tensor import Replicate
    from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module

    import leasehold
    from leasehold import weights

    rank = int(rank)
    torch.set_num_threads(1)
    dist.init_process_group(
        "gloo",
        f"file://{folder}/meet",
        rank=rank,
        world_size=6,
        timeout=datetime.timedelta(seconds=60),
    )
    mesh = dist.device_mesh.init_device_mesh("cpu", (3, 2), mesh_dim_names=("dp", "tp"))
    c, report = leasehold.Client(addresses), {}
    for step, rows in enumerate((50258, 8) if rig.CONTROL else (50257, 7)):
        whole = (
            torch.arange(rows, dtype=torch.float32).unsqueeze(1).repeat(1, 4)
        )  # Each row holds its number.
        head = torch.nn.Linear(4, rows, bias=False)
        head.weight.data.copy_(whole)
        parallelize_module(head, mesh["tp"], ColwiseParallel(output_layouts=Replicate()))
        fully_shard(head, mesh=mesh["dp"])
        logits = head(torch.ones(1, 4))
        assert torch.equal(logits[0], whole.sum(1))
        logits.sum().backward()
        own = head.state_dict()["weight"].to_local().clone()
        if rank == 0:
            weights.publish(c, "whole", {"weight": whole})
        dist.barrier()
        try:
            weights.publish(c, "policy", head.state_dict(), step=step, run="1", timeout=4)
            outcome = (
                "ok" if torch.equal(weights.fetch(c, "policy").state["weight"], whole) else "WRONG"
            )
        except (TypeError, leasehold.Error) as error:
            outcome = (
                f"{'TypeError' if isinstance(error, TypeError) else type(error).__name__}: {error}"
            )
        report[f"publish {rows}"] = outcome
        try:
            head.state_dict()["weight"].to_local().fill_(-1)
            weights.fetch(c, "whole", into=head.state_dict(), group=lambda own: [own])
            got = head.state_dict()["weight"].to_local()
            outcome = (
                "ok"
                if torch.equal(got, own)
                else f"WRONG: rows {got[:3, 0].tolist()}, not {own[:3, 0].tolist()}"
            )
        except (TypeError, leasehold.Error) as error:
            outcome = (
                f"{'TypeError' if isinstance(error, TypeError) else type(error).__name__}: {error}"
            )
        report[f"fetch {rows}"] = outcome
        dist.barrier()
    rig.say(json.dumps(report))


def main():
    addresses, folder = rig.Node(64, segment=None).address, rig.folder()
    reports = [
        json.loads(rig.hear(each, 85))
        for each in [rig.role("rank", addresses, folder, r) for r in range(6)]
    ]
    bad = [
        (case, rank, report[case])
        for case in reports[0]
        for rank, report in enumerate(reports)
        if report[case] != "ok"
    ]
    for case, rank, outcome in bad:
        rig.say(f"{case} rows, rank {rank}: {outcome}")
    return (
        not bad,
        f"{len(bad)} of 24 calls went wrong, "
        f"{sum('WRONG' in each[2] for each in bad)} of them by returning other rows",
    )


rig.run(main, {"rank": rank_main})
