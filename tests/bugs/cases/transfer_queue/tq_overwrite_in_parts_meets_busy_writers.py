"""Samples nearly fill a job on three nodes. Other writers of the job wait for all the room that
comes free, and give some back now and then. Puts replace all the samples. Looks for one that fails,
or has changed only some. --control has no other writers.
"""

import contextlib
import itertools
import threading
import time

from . import _tq  # isort: skip

import torch
import transfer_queue as tq
from tensordict import TensorDict

import leasehold
from tests.bugs import rig

KEYS, SIZE = [str(number) for number in range(96)], 256 * rig.KiB


def put(turn):
    rows = torch.full([len(KEYS), SIZE], turn, dtype=torch.uint8)
    tq.kv_batch_put(KEYS, "train", TensorDict({"x": rows}, [len(KEYS)]))


def produce(client, writer, stored):
    for number in itertools.count():
        with contextlib.suppress(leasehold.Error):
            client.put(key := f"job/other/{writer}/{number}", bytes(SIZE), keep=True, wait=1)
            stored.append(key)


def consume(client, stored):
    while True:
        time.sleep(0.2)
        with contextlib.suppress(leasehold.Error):
            client.remove_many([stored.pop(0) for _ in stored[:4]])


def main():
    cluster, stored = rig.Cluster(3, 64, **rig.LEAN), []
    cluster.c.create_job("job/", limit=45 * rig.MiB)
    with _tq.job(cluster.addresses, prefix="job/tq", wait=60):
        put(0)
        works = [(consume, stored), *((produce, writer, stored) for writer in range(6))]
        for work, *rest in [] if rig.CONTROL else works:
            threading.Thread(target=work, args=(cluster.client(), *rest), daemon=True).start()
        for turn in 1, 2, 3:
            try:
                put(turn)
            except leasehold.Error as error:
                return False, f"overwrite {turn}: {error!r}"
            rows = tq.kv_batch_get(KEYS, "train")["x"].unbind()
            if old := sum(int(row[0]) != turn for row in rows):
                return False, f"overwrite {turn} has left {old} samples"
    return True, "all were overwritten"


rig.run(main)
