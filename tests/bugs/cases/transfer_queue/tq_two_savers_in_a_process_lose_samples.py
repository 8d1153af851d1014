"""If two threads of a process call `tq.save_checkpoint`, one can succeed and lack samples (T9).

No fault. A worker overwrites samples, while threads save to folders of their own. Each save that
returned must load with all samples.
--control lets one thread save at a time.
"""

# marks: open

import contextlib
import random
import threading
import time

from . import _tq  # isort: skip

import torch
import transfer_queue as tq
from tensordict import TensorDict
from transfer_queue.storage.simple_storage import StorageKeyNotFoundError

from tests.bugs import rig

SECONDS, KEYS = 35, [str(number) for number in range(8)]


def put(keys, number):
    fields = TensorDict({"x": torch.full((len(keys),), number)}, [len(keys)])
    tq.kv_batch_put(keys, "train", fields)


def is_whole(folder):
    tq.load_checkpoint(folder)
    try:
        return len(tq.kv_batch_get(KEYS, "train")["x"]) == len(KEYS)
    except StorageKeyNotFoundError:
        return False


def main():
    saved, turn = [], threading.Lock() if rig.CONTROL else contextlib.nullcontext()

    def saver():
        while time.monotonic() < end:
            time.sleep(random.random() * 0.06)
            with turn, contextlib.suppress(Exception):
                tq.save_checkpoint(folder := f"{rig.folder()}/checkpoint")
                saved.append(folder)

    def worker(key):
        while time.monotonic() < end:
            time.sleep(random.random() * 0.05)
            put([key], 1)

    with _tq.job(rig.Node(64, segment=None).address):
        put(KEYS, 0)
        end = time.monotonic() + SECONDS
        threads = [threading.Thread(target=saver) for _ in range(2)]
        threads += [threading.Thread(target=worker, args=[key]) for key in KEYS * 2]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        broken = sum(not is_whole(folder) for folder in saved)
    return not broken, f"{broken} of {len(saved)} saves that returned lack samples"


rig.run(main)
