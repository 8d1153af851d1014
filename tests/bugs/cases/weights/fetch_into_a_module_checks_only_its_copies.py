"""`fetch(into=model)` gives a version, but a model whose state dict has copies is not as published.

An FSDP1 sampler ties its embedding to its head, and the trainer's two differ. That must be refused.
But the state dict has two clones, so both are filled, and the last to load wins. And an fp32 model
with a hook that saves in fp16 gets the published fp32 values through fp16: rounded, or infinite.
--control leaves out FSDP1 and the hook.
"""

# marks: open

import json

from tests.bugs import rig

from . import _ranks


def rank_main(addresses, folder, rank):
    import torch
    from torch.distributed.fsdp import FullyShardedDataParallel

    import leasehold
    from leasehold import weights

    _ranks.join(folder, rank, 2)
    c = leasehold.Client(addresses)

    def net(seed):
        torch.manual_seed(seed)
        return torch.nn.Sequential(torch.nn.Embedding(16, 8), torch.nn.Linear(8, 16, bias=False))

    def outcome(model, own):
        try:
            assert weights.fetch(c, "policy", into=model)
        except leasehold.InvalidArgument:
            return "refused"
        wrong = [name for name, each in own() if not torch.equal(each, published[name])]
        return f"WRONG {wrong}" if wrong else "right"

    def halve(module, state, *_):
        state.update({name: each.half() for name, each in state.items()})

    published = net(0).state_dict()
    if rank == "0":
        weights.publish(c, "policy", published)
    torch.distributed.barrier()
    tied, hooked = net(1), net(1)
    tied[1].weight = tied[0].weight
    if not rig.CONTROL:
        tied = FullyShardedDataParallel(tied, device_id=torch.device("cpu"))
    report = {"tied": outcome(tied, lambda: tied.state_dict().items())}
    if not rig.CONTROL:
        hooked.register_state_dict_post_hook(halve)
    report["hook"] = outcome(hooked, hooked.named_parameters)
    rig.say(json.dumps(report))
    torch.distributed.barrier()


def main():
    reports = _ranks.reports(2, rig.Node(64, segment=None).address)
    return "WRONG" not in str(reports), f"{reports[0]}"


rig.run(main, {"rank": rank_main})
