"""A reader has read a reads=1 object under a lease, and is paused while the head stops. The next
head gives the object to a second reader. Looks for the first one's release giving true as it wakes.
--control releases first.
"""

import os
import signal
import sys

import leasehold
from tests.bugs import rig


def reader(addresses):
    lease = leasehold.Client(addresses, "tcp").lease("key")
    assert lease.read() == b"rollout"
    if rig.CONTROL:
        lease.release()
    rig.say(lease.node)
    sys.stdin.readline()
    rig.say(lease.release())


def main():
    cluster = rig.Cluster(3, 16, **rig.LEAN)
    cluster.c.put("key", b"rollout", reads=1)
    first = rig.role("reader", cluster.addresses)
    head = rig.hear(first, 30)
    rig.pause(first.pid)
    next(node for node in cluster.nodes if node.address == head).stop()
    again = cluster.client(timeout=30).get("key")
    os.kill(first.pid, signal.SIGCONT)
    rig.tell(first)
    counted = rig.hear(first, 30)
    return counted == str(not again), f"the second reader got {again}; the release gave {counted}"


rig.run(main, {"reader": reader})
