"""A tq.load_checkpoint that ends in Full has removed the live job's samples, and their keys read as
the checkpoint's.

No fault. A job saves a default checkpoint of 24 samples of 1 MiB, clears them and puts 24 small
ones. Another user of the cluster then takes the room. The job tries to roll back, gets Full, and
goes on. Its samples should be intact, or at least raise.
--control leaves the load out.
"""

# marks: cores=2

import torch
import transfer_queue as tq
from omegaconf import OmegaConf

import leasehold.transfer_queue
from bench.python import offline
from tests.bugs import rig

COUNT = 24


def main():
    addresses, folder = rig.Node(64, segment=None).address, rig.folder()
    with offline.ray_instance():
        tq.init(
            OmegaConf.create(
                {
                    "backend": {
                        "storage_backend": "Leasehold",
                        "Leasehold": {"addresses": addresses, "wait": 1},
                    }
                }
            )
        )
        try:
            for n in range(COUNT):
                tq.kv_put(f"old{n}", "train", {"x": torch.full((rig.MiB,), n, dtype=torch.uint8)})
            tq.save_checkpoint(f"{folder}/saved")
            tq.kv_clear([f"old{n}" for n in range(COUNT)], "train")
            for n in range(COUNT):
                tq.kv_put(
                    f"new{n}", "train", {"x": torch.full((1000,), 100 + n, dtype=torch.uint8)}
                )
            leasehold.Client(addresses).put("another/job", bytes(50 * rig.MiB), keep=True)
            if not rig.CONTROL:
                try:
                    tq.load_checkpoint(f"{folder}/saved")
                    raise SystemError("the load found room")
                except (RuntimeError, leasehold.Full) as error:
                    rig.say("the load:", str(error)[:150])
            right = wrong = gone = 0
            for n in range(COUNT):
                try:
                    same = int(tq.kv_batch_get(f"new{n}", "train")["x"][0][0]) == 100 + n
                    right, wrong = right + same, wrong + (not same)
                except Exception:
                    gone += 1
        finally:
            tq.close()
    return (
        wrong == 0,
        f"of {COUNT} live samples, {right} are intact, "
        f"{gone} are gone and {wrong} read as a sample of the checkpoint",
    )


rig.run(main)
