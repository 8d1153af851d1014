"""Two clients read `reads=300` objects in turn, each taking its lease before the other releases.

So no more than two reads ever overlap. One node is killed early on, and the other copy stays up.
After 300 verified, released reads the object is still there. --control kills nothing. --few has
`reads=100`.
"""

import sys
import time

from tests.bugs import rig

READS, KEYS = 100 if "--few" in sys.argv else 300, [f"k{i}" for i in range(32)]


def main():
    cluster = rig.Cluster(3, 64, lease_ttl="5s", **rig.FEW_THREADS)
    cluster.c.put_many(dict.fromkeys(KEYS, b"value"), reads=READS)
    clients = [cluster.client(transport="tcp") for _ in range(2)]
    before = []
    for turn in range(READS):
        leases = clients[turn % 2].lease_many(KEYS)
        assert all(lease.read() == b"value" for lease in leases)
        if turn == 5 and not rig.CONTROL:
            cluster.nodes[0].kill()
            time.sleep(1.5)
        clients[1 - turn % 2].release_many(before)
        before = leases
        time.sleep(0.005)
    clients[turn % 2].release_many(before)
    rig.until(lambda: not any(cluster.c.scan()), 7)
    left = [each.reads_left for each in cluster.c.scan()]
    again = sum(value is not None for value in cluster.c.get_many(KEYS))
    return (
        not left,
        f"after {READS} reads each, {again} of 32 were delivered again; reads left: {left}",
    )


rig.run(main)
