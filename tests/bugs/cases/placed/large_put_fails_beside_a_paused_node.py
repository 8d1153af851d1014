"""A new client's put_under of 64 MiB fails with Unavailable, since one node of four is paused.

It waits for the paused node for its whole timeout, though that has left the map after two seconds.
--control makes a plain put of a key on the same node, which outlasts the failover.
"""

import time

import leasehold
from tests.bugs import rig


def main():
    cluster = rig.Cluster(4, 256, **rig.FEW_THREADS)
    client, value, tag = cluster.client_on(0), bytes(64 * rig.MiB), cluster.tags()(0, 1)
    cluster.nodes[0].pause()
    began = time.monotonic()
    try:
        client.put(tag, value) if rig.CONTROL else client.put_under("job/", value)
    except leasehold.Unavailable as error:
        return False, f"the put failed beside three healthy nodes: {error}"
    return True, f"the put was stored after {time.monotonic() - began:.1f} s"


rig.run(main)
