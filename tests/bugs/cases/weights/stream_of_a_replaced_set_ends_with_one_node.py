"""A sampler streams a set slowly, the trainer publishes the next, and a node is killed or paused.
Looks for a stream that fails, though each shard had a second copy. --control fails no node.
"""

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig


def state(step):
    return {f"layer{i}": np.full(8 * rig.MiB, 16 * step + i, np.uint8) for i in range(12)}


def streams_through(fault):
    cluster = rig.Cluster(3, 400, **rig.LEAN)
    weights.publish(cluster.c, "policy", state(1), step=1)
    with weights.stream(cluster.client(), "policy") as new:
        got = dict([next(new)])
        weights.publish(cluster.c, "policy", state(2), step=2)
        if not rig.CONTROL:
            getattr(cluster.nodes[0], fault)()
        try:
            got.update(new)
        except leasehold.Unavailable as error:
            rig.verdict(True, f"after a {fault}, the stream raised: {error}")
    return all(np.array_equal(got[name], value) for name, value in state(1).items())


whole = all(map(streams_through, ("kill", "pause")))
rig.verdict(not whole, f"the streams gave all of their version: {whole}")
