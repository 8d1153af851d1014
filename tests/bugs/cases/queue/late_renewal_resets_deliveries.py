"""A taker is frozen past its lease. Another takes the item twice and hands it back. The first
wakes, renews and hands it back, which puts the count back to its own. So an item is delivered
more than max_deliveries=4 times with no failover. --control: the frozen taker is killed instead.
"""

import signal
import subprocess
import time

import leasehold as lh
from tests.bugs import rig

TAKER = """
import sys, time, leasehold
with leasehold.Client(sys.argv[1]).queue("q", max_deliveries=4).take() as batch:
    print(len(batch), flush=True)
    sys.stdin.readline()
"""
node = rig.Node(32, lease_ttl="1s", max_clock_skew="100ms")
queue = lh.Client(node.address).queue("q", max_deliveries=4)
queue.put(b"poison")
first = rig.python(TAKER, node.address, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
if first.stdout.readline() != "1\n":
    rig.setup_failed("the first take failed")
rig.pause(first.pid)
deliveries = 1
for _ in range(2):
    with queue.take(wait=5) as batch:
        deliveries += len(batch)
first.send_signal(signal.SIGKILL if rig.CONTROL else signal.SIGCONT)
time.sleep(1)
first.communicate(None if rig.CONTROL else "\n")
while deliveries < 20 and (batch := queue.take(wait=1.5)):
    deliveries += 1
    batch.hand_back()
rig.verdict(deliveries > 4, f"{deliveries} deliveries, with max_deliveries=4")
