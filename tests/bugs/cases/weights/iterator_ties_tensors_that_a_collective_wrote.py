"""Separate tensors of an iterator come back as one memory, if a collective call fills its reused
buffer.

Two ranks gather each weight of a new model into one buffer, and rank 0 publishes. A new trainer
takes `fetch().state`, and changes one tensor of it. --control gathers into a new tensor each time.
"""

import json

from tests.bugs import rig

from . import _ranks

WIDTH, LAYERS = 64, 4


def rank(addresses, folder, number):
    import torch
    import torch.distributed as dist

    import leasehold
    from leasehold import weights

    _ranks.join(folder, number, 2)
    shards = {f"{i}.norm.weight": torch.ones(WIDTH // 2) for i in range(LAYERS)}
    shards |= {f"{i}.proj.weight": torch.randn(WIDTH * WIDTH // 2) for i in range(LAYERS)}
    buffer = torch.empty(WIDTH * WIDTH)

    def gathered():
        for name, shard in sorted(shards.items()):
            whole = torch.empty(2 * len(shard)) if rig.CONTROL else buffer[: 2 * len(shard)]
            dist.all_to_all_single(whole, shard.repeat(2))
            yield name, whole

    if number == "0":
        weights.publish(leasehold.Client(addresses), "policy", gathered(), step=0)
    else:
        [*gathered()]
    dist.barrier()
    print(json.dumps("done"), flush=True)


def main():
    from leasehold import weights

    node = rig.Node(64)
    _ranks.reports(2, node.address)
    state = weights.fetch(node.client(), "policy").state
    state["0.norm.weight"] += 1
    changed = [name for name in state if "norm" in name and state[name][0] != 1]
    return changed == ["0.norm.weight"], f"a change of 0.norm.weight changed {changed}"


rig.run(main, {"rank": rank})
