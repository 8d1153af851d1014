"""A clear that names the samples of a refused put clears nothing, and later ones are never given.

A trainer consumes a batch. The next put is Full, so it fetches the whole partition's BatchMeta and
clears it, which returns. The producer repeats its put, which succeeds. Those samples have the old
indexes with their old marks, so the trainer is never given them, and the BatchMeta from before the
clear reads them in place of raising. A clear that raises is repeated for the consumed ones alone.
--control leaves the refused put out.
"""

from . import _tq  # isort: skip

import torch
from tensordict import TensorDict

import leasehold
from tests.bugs import rig

SAMPLES = 8


def batch(step):
    return TensorDict({"log_probs": torch.full((SAMPLES, 300_000), float(step))}, [SAMPLES])


def steps_in(client, meta):
    try:
        return [int(row[0]) for row in client.get_data(meta)["log_probs"].unbind()]
    except Exception as error:
        return type(error).__name__


def take_all(client):
    """It polls, so an empty BatchMeta means that no sample is ready."""
    metas = []
    while (meta := client.get_meta(["log_probs"], 1, "train", task_name="trainer")).size:
        metas.append(meta)
    return metas


def main():
    with _tq.job(rig.Node(16, **rig.LEAN).address, polling=True, wait=1) as client:
        client.put(batch(1), partition_id="train")
        old = client.get_meta(["log_probs"], SAMPLES, "train", task_name="trainer")
        if not rig.CONTROL:
            try:
                client.put(batch(2), partition_id="train")
                rig.setup_failed("the second put found room")
            except leasehold.Full:
                pass
        try:
            client.clear_samples(client.get_meta(["log_probs"], 1, "train", mode="force_fetch"))
        except RuntimeError:
            client.clear_samples(old)
        client.put(batch(2), partition_id="train")
        given = [steps_in(client, meta) for meta in take_all(client)]
        by_old_meta = steps_in(client, old)
    is_right = given == [[2]] * SAMPLES and by_old_meta == "StorageKeyNotFoundError"
    return is_right, f"of 8 new samples it was given {given}, and the old meta read {by_old_meta}"


rig.run(main)
