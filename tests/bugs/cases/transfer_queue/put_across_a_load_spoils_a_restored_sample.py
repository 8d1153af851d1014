"""Workers put samples of their own while the job loads a checkpoint, whose samples had the same
indexes. --control stops the workers first.
"""

# marks: cores=2

import collections
import time

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig

SAVED = [f"saved{i}" for i in range(3)]


def rows(number, count):
    return TensorDict({f: torch.full((count, 4), number) for f in "ab"}, [count])


def work(name, until):
    import transfer_queue as tq

    tq.init()
    while time.time() < until:
        try:
            tq.kv_batch_put([name], "train", rows(2, 1))
        except Exception:
            return


def main():
    folder, node, seen = rig.folder(), rig.Node(64), collections.Counter()
    with offline.ray_instance():
        import ray

        settings = {"addresses": node.address, "wait": 1}
        tq.init(
            OmegaConf.create({"backend": {"storage_backend": "Leasehold", "Leasehold": settings}})
        )
        tq.kv_batch_put(SAVED, "train", rows(1, 3))
        tq.save_checkpoint(f"{folder}/one")
        worker = ray.remote(work)
        ray.get([worker.remote(f"w{i}", 0) for i in range(3)])
        for _ in range(50):
            tq.kv_clear(SAVED, "train")
            running = [worker.remote(f"w{i}", time.time() + 0.25) for i in range(3)]
            ray.get(running) if rig.CONTROL else time.sleep(0.1)
            tq.load_checkpoint(f"{folder}/one")
            ray.get(running)
            try:
                got = tq.kv_batch_get(SAVED, "train")
                seen["right" if all(each[0] == 1 for each in got["a"]) else "wrong"] += 1
            except Exception as error:
                seen[f"{type(error).__name__}: {str(error)[-40:]}"] += 1
            if [*seen] != ["right"]:
                break
        tq.close()
    return [*seen] == ["right"], f"{dict(seen)}"


rig.run(main)
