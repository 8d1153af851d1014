"""Ranks save their DTensors with torch.save, as verl does. Helpers with no process group load and
publish them, with rank, world_size and run. --control publishes from the ranks themselves.
"""

import datetime

from tests.bugs import rig


def publish(address, state, rank):
    import leasehold
    from leasehold import weights

    try:
        seat = {"step": 1, "rank": int(rank), "world_size": 2, "run": "1", "timeout": 20}
        weights.publish(leasehold.Client(address), "policy", state, **seat)
        rig.say("published")
    except Exception as error:
        rig.say(repr(error)[:130])


def trainer(address, folder, rank):
    import torch
    import torch.distributed as dist
    from torch.distributed.tensor import Shard, distribute_tensor

    patience = datetime.timedelta(seconds=60)
    dist.init_process_group("gloo", f"file://{folder}/m", patience, 2, int(rank))
    mesh = dist.device_mesh.init_device_mesh("cpu", (2,))
    state = {"w": distribute_tensor(torch.arange(8.0), mesh, [Shard(0)])}
    torch.save(state, f"{folder}/{rank}.pt")
    publish(address, state, rank) if rig.CONTROL else rig.say("saved")
    dist.barrier()


def helper(address, folder, rank):
    import torch
    import torch.distributed.tensor

    publish(address, torch.load(f"{folder}/{rank}.pt", weights_only=False), rank)


def main():
    from leasehold import weights

    node, folder = rig.Node(64), rig.folder()
    for role in ["trainer"] if rig.CONTROL else ["trainer", "helper"]:
        ranks = [rig.role(role, node.address, folder, rank) for rank in range(2)]
        said = [rig.hear(each, 60) for each in ranks]
    got = weights.fetch(node.client(), "policy")
    return bool(got) and got.state["w"].tolist() == [*range(8)], said[0]


rig.run(main, {"trainer": trainer, "helper": helper})
