"""No fault. A large put evicts for its bytes, and is then refused because kept objects have the
slots of its key's shard. Or many such puts evict for the last slot. --control: slots are left.
"""

from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

LARGE, PLAIN = bytes(4 * MiB), bytes(256 * KiB)
SMALL_TABLE = {"max_objects": 4096}


def trial(client, tag):
    """Gives how many objects were lost to puts that were refused."""
    kept = [f"{tag}kept{i}" for i in range(10 if rig.CONTROL else 1000)]
    if not sum(rig.fill(client, [key], b"", keep=True) for key in kept) and not rig.CONTROL:
        rig.setup_failed("the shard did not fill")
    for i in range(400):
        rig.fill(client, [f"plain{i}"], PLAIN)

    def evictions():
        return sum(node["evictions"] for node in client.stats())

    def put(number, **options):
        return rig.fill(client, [f"{tag}large{number}"], LARGE, keep=True, **options)

    before = evictions()
    refused = put(0) + put(1, wait=0.2)
    lost = evictions() - before if refused else 0
    rig.say(f"{refused} of 2 were refused, and cost {lost} objects")
    if rig.CONTROL:
        return lost

    client.remove(kept[0])
    with ThreadPoolExecutor(8) as pool:
        if not rig.until(lambda: sum(pool.map(put, range(8))) == 7, 60):
            rig.setup_failed("no put had the slot that was freed")
    # One put's victims fill its room, and may leave a little more free.
    free = max(node["free_bytes"] for node in client.stats())
    rig.say(f"eight puts for one slot left {free / MiB:.1f} MiB free")
    return lost + (free // len(PLAIN) if free >= len(LARGE) else 0)


cluster = rig.Cluster(2, 64, each=lambda i: SMALL_TABLE if i else {}, **rig.FEW_THREADS)
in_cluster = trial(cluster.client(timeout=60), cluster.tags()(0, 1))
alone = trial(rig.Node(64, **SMALL_TABLE, **rig.FEW_THREADS).client(timeout=60), "{tag}")
rig.verdict(
    in_cluster or alone, f"refused puts evicted {in_cluster} objects on two nodes, {alone} on one"
)
