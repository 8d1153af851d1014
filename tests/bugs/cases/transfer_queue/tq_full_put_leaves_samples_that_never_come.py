"""A TransferQueue put that is Full leaves empty samples, so its partition is never all consumed.

Full is to mean that nothing has changed. A producer's put is Full while other keys fill the node.
Those go, it repeats the put, and a consumer takes every sample. The refused put's samples are still
in the partition, so check_consumption_status, on which consumers end their loops, stays false for
good. --control leaves the refused put out.
"""

# marks: open

from . import _tq  # isort: skip

import torch
from tensordict import TensorDict

import leasehold
from tests.bugs import rig

SAMPLES = 8


def main():
    node = rig.Node(16, **rig.LEAN)
    other = node.client()
    batch = TensorDict({"log_probs": torch.ones(SAMPLES, 100_000)}, [SAMPLES])
    with _tq.job(node.address, wait=1) as client:
        if not rig.CONTROL:
            rig.fill(other, (f"other/{number}" for number in range(64)), bytes(rig.MiB), keep=True)
            try:
                client.put(batch, partition_id="train")
                rig.setup_failed("the put found room")
            except leasehold.Full:
                other.remove_prefix("other/")
        client.put(batch, partition_id="train")
        taken = client.get_meta(["log_probs"], SAMPLES, "train", task_name="trainer")
        seen = {
            "read": len(client.get_data(taken)),
            "samples": client.get_meta(["log_probs"], SAMPLES, "train", mode="force_fetch").size,
            "all produced": client.check_production_status(["log_probs"], "train"),
            "all consumed": client.check_consumption_status("trainer", "train"),
        }
    right = {"read": SAMPLES, "samples": SAMPLES, "all produced": True, "all consumed": True}
    return seen == right, f"after one put of {SAMPLES} samples: {seen}"


rig.run(main)
