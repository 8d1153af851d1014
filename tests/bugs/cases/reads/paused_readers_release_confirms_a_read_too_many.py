"""A reader has read reads=1 objects under leases, and is paused for a few seconds while their head
is drained. No node fails. A second reader gets them all. The first wakes, with its leases in force.
Looks for its releases giving True. --control: it is not paused.
"""

import os
import signal
import sys
import time
from concurrent import futures

import leasehold
from tests.bugs import rig

KEYS = [f"rollout/{i}" for i in range(60)]


def reader(addresses):
    leases = leasehold.Client(addresses, "tcp").lease_many(KEYS)
    assert all(lease.read() == b"rollout" for lease in leases)
    rig.say("ready")
    sys.stdin.readline()
    rig.say(*(int(lease.remaining > 0 and lease.release()) for lease in leases))


def main():
    cluster = rig.Cluster(3, 16, **rig.LEAN)
    cluster.c.put_many(dict.fromkeys(KEYS, b"rollout"), reads=1)
    first = rig.role("reader", cluster.addresses)
    rig.ready(first)
    if not rig.CONTROL:
        rig.pause(first.pid)
    cluster.c.admin({"op": "drain", "node": cluster.nodes[0].address})
    cluster.until(lambda view: any(member["partitions"] == 0 for member in view["members"]))
    second = futures.ThreadPoolExecutor(len(KEYS)).map(cluster.client(timeout=30).get, KEYS)
    time.sleep(2)
    os.kill(first.pid, signal.SIGCONT)
    rig.tell(first)
    confirmed = map(int, rig.hear(first, 30).split())
    twice = sum(bool(one and other) for one, other in zip(confirmed, second, strict=True))
    return not twice, f"{twice} of {len(KEYS)} reached both readers, and those releases gave True"


rig.run(main, {"reader": reader})
