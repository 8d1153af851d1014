"""A reader has read a reads=1 object under a lease, and is paused while the head stops. The next
head hears of no lease, and gives the object to a second reader. --control releases first.
"""

# marks: open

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


def main():
    cluster = rig.Cluster(3, 16, **rig.LEAN)
    cluster.c.put("key", b"rollout", reads=1)
    first = rig.role("reader", cluster.addresses)
    head = rig.hear(first, 30)
    rig.pause(first.pid)
    next(node for node in cluster.nodes if node.address == head).stop()
    again = cluster.client(timeout=30).get("key")
    return not again, f"the second reader got {again}"


rig.run(main, {"reader": reader})
