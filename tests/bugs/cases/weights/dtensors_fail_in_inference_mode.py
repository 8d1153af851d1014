"""Under `torch.inference_mode()`, DTensors made outside it cannot be fetched or published.

A sampler keeps its FSDP2 model's state dict, and runs its loop in inference mode. `fetch` raises
PyTorch's RuntimeError "Cannot set version_counter for inference tensor", and so does `publish`.
--control uses `torch.no_grad()`.
"""

# marks: open

import json

from tests.bugs import rig

from . import _ranks


def rank_main(address, folder, rank):
    import torch
    from torch.distributed.fsdp import fully_shard

    import leasehold
    from leasehold import weights

    model = fully_shard(torch.nn.Linear(8, 8), mesh=_ranks.join(folder, rank, 2))
    c, state = leasehold.Client(address), model.state_dict()

    def outcome(call, **arguments):
        try:
            return call(c, "policy", **arguments) and "a version"
        except (TypeError, leasehold.Error):
            return "refused"
        except RuntimeError:
            return "RuntimeError"

    weights.publish(c, "policy", state, step=1, run="1")
    with torch.no_grad() if rig.CONTROL else torch.inference_mode():
        fetched = outcome(weights.fetch, into=state)
        published = outcome(weights.publish, state=state, step=2, run="1")
    rig.say(json.dumps({"fetch": fetched, "publish": published}))
    torch.distributed.barrier()


def main():
    reports = _ranks.reports(2, rig.Node(64, segment=None).address)
    return "RuntimeError" not in str(reports), f"{reports[0]}"


rig.run(main, {"rank": rank_main})
