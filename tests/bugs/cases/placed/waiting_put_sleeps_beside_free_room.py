"""A put_under that waits for room is not woken when another pair has some.

Eight nodes are full of kept values. After 8.5 s, two are removed from a pair on other hosts.
The put must not go on waiting for seconds. --control removes what is on every node.
"""

import threading
import time

import leasehold
from tests.bugs import rig

VALUE = bytes(rig.MiB)


def main():
    cluster = rig.Cluster(8, 8, **rig.LEAN)
    pairs = {tuple(sorted(map(cluster.nodes.index, chain))) for chain in cluster.chains()}
    writer, tag = cluster.client_on(0), cluster.tags()(*max(pairs))
    cluster.c.put_many({f"{tag}{i}": VALUE for i in range(2)}, keep=True)
    while True:
        try:
            cluster.c.put_under("fill/", VALUE, keep=True)
        except leasehold.Full:
            break
    stored = []

    def put():
        writer.put_under("job/", VALUE, keep=True, wait=60)
        stored.append(time.monotonic())

    putting = threading.Thread(target=put)
    putting.start()
    time.sleep(8.5)
    if stored:
        rig.setup_failed("the cluster was not full")
    cluster.c.remove_prefix("fill/" if rig.CONTROL else tag)
    freed = time.monotonic()
    putting.join()
    late = stored[0] - freed
    return late < 3, f"the put was stored {late:.1f} s after there was room"


rig.run(main)
