"""A node is killed in a cluster that has one value with `copies=1`, and 500 empty prefixes are
removed before it starts again. Nothing else is wrong with it, but the merge of those removals makes
it seem slow. It is left out, comes back 20 s later to the same merge, and is left out again for
longer.

The nodes have a `--repair-rate`. Without one, the merge is paced and the node stays.

--control removes the prefixes before the kill.
"""

import itertools
import threading
import time
import warnings
from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

warnings.simplefilter("ignore", leasehold.PartialListing)


def writer(addresses):
    """About 70 MB a second."""
    client = leasehold.Client(addresses, transport="tcp")

    def write(thread):
        for turn in itertools.count():
            rig.fill(client, (f"second/{thread}/{turn % 200}/{i}" for i in range(8)), bytes(60000))
            time.sleep(0.05)

    for thread in range(8):
        threading.Thread(target=write, args=(thread,)).start()


def main():
    cluster = rig.Cluster(5, 384, repair_rate="64MiB", socket_dir="none", **rig.FEW_THREADS)
    cluster.c.put_under("first/", b"rollout", keep=True, copies=1)
    cluster.settle()
    rig.role("writer", cluster.addresses)
    node = cluster.nodes[3]

    def remove_prefixes():
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(cluster.c.remove_prefix, (f"third/{i}/" for i in range(500))))

    if rig.CONTROL:
        remove_prefixes()
    node.kill()
    time.sleep(1)
    if not rig.CONTROL:
        remove_prefixes()
    node.start(wait=False)
    time.sleep(1)
    is_whole = bool(cluster.settles(45))
    outings = cluster.nodes[0].logged().count(f"{node.address} is left out")
    return not outings, f"it was left out {outings} times; whole within 45 s: {is_whole}"


rig.run(main, {"writer": writer})
