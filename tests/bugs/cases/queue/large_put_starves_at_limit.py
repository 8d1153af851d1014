"""A large put that waits for a queue's limit is passed by small puts for ever.

One node, no fault, limit=8 MiB. 32 writers put 64 KiB items with wait=30, and a trainer drains 2
MiB/s. A 2 MiB put with wait=20 is first in line, and would fit after 1 s. It ends in Full.
--full-node: no limit, but a node of 8 MiB.
--control: the small writers stop when the large put begins.
"""

import sys
import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

FULL_NODE = "--full-node" in sys.argv
node = rig.Node(8 if FULL_NODE else 128, threads=2)


def handle():
    return lh.Client(node.address).queue("job/rollouts", limit=None if FULL_NODE else 8 * MiB)


stop_writers, passed = threading.Event(), [0]


def write():
    queue = handle()
    while not stop_writers.is_set():
        queue.put(bytes(64 * KiB), wait=30)
        passed[0] += 1


def drain():
    queue = handle()
    while True:
        with queue.take(1, wait=1) as batch:
            batch.done()
        time.sleep(1 / 32)


for target in [write] * 32 + [drain]:
    threading.Thread(target=target, daemon=True).start()
time.sleep(2)
if rig.CONTROL:
    stop_writers.set()
before, began = passed[0], time.monotonic()
try:
    handle().put(bytes(2 * MiB), wait=20)
    outcome = "stored"
except lh.Full as error:
    outcome = "Full"
    rig.say(error)
later = passed[0] - before
rig.verdict(
    outcome != "stored",
    f"the 2 MiB put: {outcome} after {time.monotonic() - began:.1f} s, "
    f"while {later} small puts ({later / 16:.0f} MiB) were stored",
)
