"""A put of the old job that waits for room lands after the take-over, and the new job reads it as
another sample.

Job A puts sample "a" (all 1), saves a checkpoint with include_storage=False, clears "a", and
fills the node. Its next put, of "z" (all 9), gets a's index and waits for room. Job B loads the
checkpoint, which removes the later writes and so makes the room. Reading "a" in B should raise
StorageKeyNotFoundError, and A's put should fail.
--control has A put "z" before it fills the node, so nothing waits.
"""

# marks: cores=2

import sys

import torch
import transfer_queue as tq
from omegaconf import OmegaConf

import leasehold.transfer_queue
from bench.python import offline
from tests.bugs import rig


def sample(value, mib):
    return {"x": torch.full((mib * rig.MiB,), value, dtype=torch.uint8)}


def start(addresses):
    tq.init(
        OmegaConf.create(
            {"backend": {"storage_backend": "Leasehold", "Leasehold": {"addresses": addresses}}}
        )
    )


def old_job(addresses, folder):
    with offline.ray_instance():
        start(addresses)
        tq.kv_put("a", "train", sample(1, 8))
        tq.save_checkpoint(f"{folder}/saved", include_storage=False)
        for i in range(12 if rig.CONTROL else 13):
            tq.kv_put(f"later{i}", "train", sample(2, 4))
        tq.kv_clear("a", "train")
        rig.say("ready")
        sys.stdin.readline()
        try:
            tq.kv_put("z", "train", sample(9, 12))
            rig.say("stored")
        except leasehold.Error as error:
            rig.say(f"{type(error).__name__}: {error}")
        sys.stdin.readline()


def main():
    addresses, folder = rig.Node(62, segment=None).address, rig.folder()
    old = rig.role("old_job", addresses, folder)
    with offline.ray_instance():
        start(addresses)
        try:
            rig.ready(old)
            rig.tell(old)
            put = rig.hear(old, 3)
            if (put is None) == rig.CONTROL:
                raise RuntimeError(f"A's put: {put or 'waits'}")
            tq.load_checkpoint(f"{folder}/saved")
            rig.say(
                "A's put of z:",
                f"{put}, before the load" if put else f"{rig.hear(old, 20)}, after B began to load",
            )
            try:
                got = f"the values {tq.kv_batch_get('a', 'train')['x'][0].unique().tolist()}"
            except Exception as error:
                got = type(error).__name__
        finally:
            rig.tell(old)
            tq.close()
    old.wait(30)
    return (
        got == "StorageKeyNotFoundError",
        f"B reads sample a, which was all 1 and then cleared, as {got}",
    )


rig.run(main, {"old_job": old_job})
