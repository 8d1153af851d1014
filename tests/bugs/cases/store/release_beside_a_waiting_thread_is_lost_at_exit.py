"""A release that has returned is lost as its worker ends, if another thread waits for a key.

A `multiprocessing` worker has a daemon thread in `get(wait=)`. It reads a lease on over half of a
node, releases it and returns. A put of that size then waits 3 s for room. --control has no such
thread.
"""

# marks: open

import multiprocessing
import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

ROUNDS = 5


def worker(address):
    client = lh.Client(address)
    with client.lease("shard") as lease:
        if not rig.CONTROL:
            threading.Thread(target=lambda: client.get("stop", wait=600), daemon=True).start()
        time.sleep(0.3)
        lease.read()


node = rig.Node(16, **rig.FEW_THREADS)
client = node.client()
client.put("shard", bytes(10 * MiB))
for number in range(1, ROUNDS + 1):
    process = multiprocessing.get_context("fork").Process(target=worker, args=(node.address,))
    process.start()
    process.join()
    if process.exitcode:
        rig.setup_failed(f"the worker exited with {process.exitcode}")
    try:
        client.put("shard", bytes(10 * MiB), wait=3)
    except lh.Full as error:
        rig.verdict(True, f"in round {number}, 3 s after the only holder's release: {error}")
rig.verdict(False, f"the released memory served the next put, {ROUNDS} times")
