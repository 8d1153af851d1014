"""A job holds 70% of its limit, on nodes that are nearly empty, and puts nothing more. Nodes are
drained and taken back, one at a time, and the job's keys go missing. In the control the same keys
belong to no job.
"""

# marks: open

from tests.bugs import rig

LIMIT, SIZE = 48 * rig.MiB, rig.KiB


def drain_in_turn(copies, nodes):
    cluster = rig.Cluster(3, 256, copies=copies, **rig.LEAN)
    if not rig.CONTROL:
        cluster.c.create_job("job/", limit=LIMIT)
    keys = [f"job/{n}" for n in range(int(0.7 * LIMIT / SIZE))]
    stored = {key: rig.padded(key, SIZE) for key in keys}
    for first in range(0, len(keys), 1000):
        cluster.c.put_many({key: stored[key] for key in keys[first : first + 1000]})
    if any(each["evictions"] for each in cluster.stats()):
        rig.setup_failed("the job did not fit")
    for node in cluster.nodes[:nodes]:
        for words in ("drain",), ("drain", "--undo"):
            cluster.cli(*words, node.address).check_returncode()
            cluster.settle(quiet=2)
    evictions = sum(each["evictions"] for each in cluster.stats())
    return evictions, len(keys) - rig.tally(cluster.c, stored)["right"]


one, two = drain_in_turn(copies=1, nodes=1), drain_in_turn(copies=2, nodes=3)
rig.verdict(
    one[1] or two[1],
    f"(evictions, keys lost): {one} for one drain with one copy, {two} for three with two copies",
)
