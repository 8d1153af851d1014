"""A reader that has counted and exited keeps the last reader from a `reads=2` object for the TTL.

It held its lease through a failover, and so took a second one at the new head to keep its place.
Its release leaves that one to a background task. The control has no failover.
"""

import os
import time

import leasehold
from tests.bugs import rig


def reader(addresses):
    client = leasehold.Client(addresses, transport="tcp")
    with client.lease("rollout") as lease:
        lease.read()
        rig.say("ready", lease.node)
        input()
    os._exit(0)  # As a worker of multiprocessing does.


def main():
    cluster = rig.Cluster(3, 16, **rig.LEAN)
    cluster.c.put("rollout", b"tokens", reads=2)
    first = rig.role("reader", cluster.addresses)
    granter = rig.ready(first)
    if not rig.CONTROL:
        next(node for node in cluster.nodes if node.address == granter).kill()
    time.sleep(1.5)
    rig.tell(first)
    first.wait()
    began = time.monotonic()
    counts = rig.tally(cluster.c, {"rollout": b"tokens"})
    return counts["right"], f"the last reader: {dict(counts)} in {time.monotonic() - began:.1f} s"


rig.run(main, {"reader": reader})
