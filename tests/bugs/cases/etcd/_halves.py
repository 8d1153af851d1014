"""Each half of a stopped cluster runs alone, around a restore of etcd."""

import leasehold
from tests.bugs import rig


def unless_refused(call, *args, **options):
    """What the call gives. A half may refuse, but what it acknowledges must stand."""
    try:
        return call(*args, **options)
    except leasehold.Unavailable:
        return None


def run_halves(*, repairs_end, after_first=lambda cluster: None):
    cluster = rig.Cluster(4, 16, **rig.LEAN)
    first = [cluster.nodes.index(node) for node in cluster.chains()[0]]
    halves = first, [number for number in range(4) if number not in first]
    tag_of = cluster.tags()
    keys = [[f"{tag_of(*half)}{i}" for i in range(10)] for half in halves]
    stored = rig.keep_all(cluster.c, [*keys[0], *keys[1], *(f"k{i}" for i in range(300))], 100)
    cluster.stop()
    restore = cluster.etcd.back_up()

    def run_alone(half):
        for number in halves[half]:
            cluster.nodes[number].start(wait=False)
        for number in halves[half]:
            cluster.nodes[number].await_ready()
        stored.update(rig.keep_all(cluster.client(timeout=30), keys[half], 200))
        if repairs_end:
            rig.until(
                lambda: not cluster.view()["partitions_repairing"], 30, "the copies' comparison"
            )

    run_alone(0)
    after_first(cluster)
    cluster.stop()
    if not rig.CONTROL:
        restore()
        run_alone(1)
    for node in cluster.nodes:
        if not node.running:
            node.start(wait=False)
    lost = cluster.settle()["lost_partitions"]
    counts = rig.tally(cluster.client(), stored)
    rig.allow_only(counts, "right")
    rig.verdict(lost, f"{dict(counts)}; lost_partitions {lost}")
