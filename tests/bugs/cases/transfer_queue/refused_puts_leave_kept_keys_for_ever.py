"""Each refused put leaves a kept key, which no clear removes and every checkpoint carries on.

No fault. A sampler retries a new sample of two fields while the node has no room for it. Nothing
is ever overwritten. The job then clears all, saves and loads. --control puts only the large field.
"""

# marks: cores=2

import os
import time

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold
import leasehold.transfer_queue
from bench.python import offline
from tests.bugs import rig

TRIES = int(os.environ.get("TRIES", "500"))


def timed(call, *arguments):
    began = time.monotonic()
    call(*arguments)
    return f"{time.monotonic() - began:.1f} s"


def main():
    folder, node = rig.folder(), rig.Node(256)
    other = node.client()
    other.put("other", bytes(250 * rig.MiB), keep=True)
    fields = {"tokens": torch.zeros(1, 2 * rig.MiB)}
    rows = TensorDict(fields | ({} if rig.CONTROL else {"reward": torch.zeros(1, 1)}), [1])
    with offline.ray_instance():
        settings = {"addresses": node.address, "wait": 0}
        tq.init(
            OmegaConf.create({"backend": {"storage_backend": "Leasehold", "Leasehold": settings}})
        )
        began = time.monotonic()
        for _ in range(TRIES):
            try:
                tq.kv_batch_put(["k"], "train", rows)
                rig.setup_failed("the put fitted")
            except leasehold.Full:
                pass
        rig.say(f"{TRIES} tries took {time.monotonic() - began:.0f} s")
        tq.kv_clear("k", "train")
        other.remove("other")
        load = f"{folder}/one"
        times = timed(tq.save_checkpoint, load), timed(tq.load_checkpoint, load)
        left = sum(1 for _ in other.scan("transfer-queue/"))
        tq.close()
    return left < 20, f"a job with no samples has {left} kept keys; its save and load took {times}"


rig.run(main)
