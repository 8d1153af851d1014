"""After Ctrl-C in a default `tq.save_checkpoint`, `tq.close()` leaves all the job's samples (T2).

Ctrl-C comes while the save waits for the controller, where a `get_meta` is waiting. The job saves
again, with a copy, and closes. No checkpoint refers to its samples, so they must go.
--control lets the first save end.
"""

# marks: open

import contextlib
import os
import signal
import threading
import time

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

from tests.bugs import rig


def consume(client):
    with contextlib.suppress(Exception):
        client.get_meta(["absent"], 1, "train", task_name="t")


def main():
    node, folder = rig.Node(32, segment=None), rig.folder()
    with _tq.job(node.address) as client:
        for number in range(16):
            tq.kv_put(str(number), "train", {"x": torch.full((4,), number)})
        consumer = threading.Thread(target=consume, args=[client])
        consumer.start()
        time.sleep(0.3)
        signal.signal(signal.SIGINT, signal.default_int_handler)
        if not rig.CONTROL:
            threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()
        with contextlib.suppress(KeyboardInterrupt):
            tq.save_checkpoint(f"{folder}/latest")
        consumer.join()
        time.sleep(1)
        tq.save_checkpoint(f"{folder}/latest")
    left = len([*node.client().scan()])
    return not left, f"{left} kept objects are left after tq.close()"


rig.run(main)
