"""On Python 3.10 and 3.11, a worker that is forked while another thread decodes `batch.values`
hangs for ever in its own first `batch.values` (functools.cached_property has one lock for the
whole class).
--control: the thread takes the same batches and decodes the same values, but not through
`batch.values`.
"""

import faulthandler
import multiprocessing
import sys
import threading
import time
import warnings

import numpy as np

import leasehold
from leasehold import tensors
from tests.bugs import rig

warnings.simplefilter("ignore", DeprecationWarning)
ROLLOUT = {"tokens": np.arange(512), "log_probs": np.zeros(512, np.float32), "reward": 0.5}
WORKERS = 40


def prefetch(queue, stop):
    encoded = b"".join(map(bytes, tensors.encode_parts(ROLLOUT)))
    while not stop.is_set():
        queue.put_many([encoded] * 512) if rig.CONTROL else queue.put_many([ROLLOUT] * 512)
        with queue.take(512, wait=1) as batch:
            [tensors.decode(encoded) for _ in range(len(batch))] if rig.CONTROL else batch.values
            batch.done()


def worker(client, number):
    if "--trace" in sys.argv:
        faulthandler.dump_traceback_later(5)
    queue = client.queue(f"worker-{number}")
    queue.put(b"item")
    with queue.take(wait=1) as batch:
        assert batch.values == [b"item"]
        batch.done()


node = rig.Node(256, segment=None)
client = leasehold.Client(node.address, timeout=2)
queue = client.queue("rollouts")
queue.put(ROLLOUT)  # Every first call and import is over before the thread starts.
with queue.take(wait=1) as batch:
    batch.values, batch.done()
stop = threading.Event()
thread = threading.Thread(target=prefetch, args=(queue, stop))
thread.start()
workers = []
try:
    for number in range(WORKERS):
        time.sleep(0.03)
        workers.append(
            multiprocessing.get_context("fork").Process(target=worker, args=(client, number))
        )
        workers[-1].start()
    stop.set()
    thread.join()
    end = time.monotonic() + 10
    for each in workers:
        each.join(max(0, end - time.monotonic()))
    hung = sum(each.is_alive() for each in workers)
    failed = sum(bool(each.exitcode) for each in workers)
finally:
    stop.set()
    for each in workers:
        each.kill()
        each.join()
if failed:
    rig.setup_failed(f"{failed} workers failed")
rig.verdict(hung, f"{hung} of {WORKERS} forked workers still hung after 10 s (timeout=2)")
